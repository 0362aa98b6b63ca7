package timetable

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/pprof/profile"

	"github.com/transload/transload/bench/sampler"
)

// MergeProfiles writes PHASE-NODE.pprof to directory, from those CPU profiles of the sampler under it whose midpoint is in the phase.
func MergeProfiles(directory string, phases []Interval) error {
	profilesByPath := map[string][]*profile.Profile{}
	err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		nodeName, isProfile := strings.CutSuffix(filepath.Base(filepath.Dir(path)), sampler.ProfileDirectorySuffix)
		if err != nil || !isProfile {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		parsed, err := profile.ParseData(content)
		if err != nil {
			return err
		}
		midpoint := time.Unix(0, parsed.TimeNanos+parsed.DurationNanos/2)
		for _, phase := range phases {
			if !midpoint.Before(phase.Start) && midpoint.Before(phase.End) {
				mergedPath := filepath.Join(directory, strings.ReplaceAll(phase.Name, " ", "-")+"-"+nodeName+".pprof")
				profilesByPath[mergedPath] = append(profilesByPath[mergedPath], parsed)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for path, profiles := range profilesByPath {
		merged, err := profile.Merge(profiles)
		if err != nil {
			return err
		}
		var content bytes.Buffer
		if err := merged.Write(&content); err != nil {
			return err
		}
		if err := os.WriteFile(path, content.Bytes(), 0o600); err != nil {
			return err
		}
	}
	return nil
}
