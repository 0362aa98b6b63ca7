package sqlvalue

import (
	"archive/zip"
	_ "embed"
	"io/fs"
	"strings"
	"sync"
	"time"
)

// zoneArchive is release 2025c of the IANA Time Zone Database, which is in the public domain, as Go's lib/time/zoneinfo.zip.
// time.LoadLocation would prefer the files of the host, with which nodes could convert a time differently.
// Index keys depend on it, so another release needs a new statemachine.FunctionsVersion.
//
//go:embed time_zones.zip
var zoneArchive string

var getZoneFiles = sync.OnceValue(func() *zip.Reader {
	files, err := zip.NewReader(strings.NewReader(zoneArchive), int64(len(zoneArchive)))
	if err != nil {
		panic(err)
	}
	return files
})

// getZoneLoaders maps each lowercase name to a function that parses the zone once.
var getZoneLoaders = sync.OnceValue(func() map[string]func() (*time.Location, error) {
	loaders := map[string]func() (*time.Location, error){}
	for _, name := range ListTimeZoneNames() {
		loaders[strings.ToLower(name)] = sync.OnceValues(func() (*time.Location, error) {
			rules, err := fs.ReadFile(getZoneFiles(), name)
			if err != nil {
				return nil, err
			}
			return time.LoadLocationFromTZData(name, rules)
		})
	}
	return loaders
})

// ListTimeZoneNames returns the names of all zones.
func ListTimeZoneNames() (names []string) {
	for _, file := range getZoneFiles().File {
		names = append(names, file.Name)
	}
	return names
}
