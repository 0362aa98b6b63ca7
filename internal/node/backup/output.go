package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/transload/transload/internal/base/objectstore"
)

// Until its manifest exists, a backup has the object ownerName, with the ID of the only command that may write to it.
//
// A request of an interrupted attempt may reach the store at any later time, so no later attempt relies on another content under the same name:
//
//   - The first attempt names its objects like the files, and writes for each an empty receipt, named receiptPrefix, NAME, "@" and SHA256.
//     Later attempts put the SHA-256 in the names.
//   - An empty object with manifestMarkerPrefix precedes each manifest. After N of those, an attempt writes its manifest
//     also to repeatedManifestPrefix and N.
const (
	incompletePrefix       = "incomplete-"
	ownerName              = incompletePrefix + "owner"
	receiptPrefix          = incompletePrefix + "receipt-"
	manifestMarkerPrefix   = incompletePrefix + "manifest-"
	repeatedManifestPrefix = manifestFileName + "."
)

// Output is the location of one new backup.
type Output struct {
	// Previous is nil for a full copy.
	Previous *Previous

	store   objectstore.Store
	ownerID string
	// storedNames describes the start of the current Save.
	storedNames              []string
	hasStarted, isRepetition bool
}

// OpenOutput takes over location, which must be empty, absent or an interrupted backup.
func OpenOutput(ctx context.Context, location string, key *objectstore.Key) (*Output, error) {
	store, err := objectstore.Open(location, key)
	if err != nil {
		return nil, err
	}
	names, err := store.List(ctx, "")
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(names, func(name string) bool { return !strings.HasPrefix(name, ownerName+".") }) {
		_, err := objectstore.ReadBytes(ctx, store, ownerName)
		if errors.Is(err, fs.ErrNotExist) || slices.ContainsFunc(names, func(name string) bool { return !isWrittenBeforeManifest(name) }) {
			return nil, fmt.Errorf("%s is not empty", location)
		} else if err != nil {
			return nil, err
		}
	}
	return &Output{store: store, ownerID: rand.Text(), isRepetition: len(names) > 0}, nil
}

func isWrittenBeforeManifest(name string) bool {
	return strings.HasPrefix(name, incompletePrefix) || strings.HasPrefix(name, dataDirectory+"/") || strings.HasPrefix(name, repeatedManifestPrefix)
}

// filterNames returns the complete objects with prefix.
func filterNames(names []string, prefix string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return !strings.HasPrefix(name, prefix) || strings.HasSuffix(name, objectstore.TemporarySuffix)
	})
}

// Save writes the files of manifest that an interrupted call has not, and then the manifest with their checksums.
func (o *Output) Save(ctx context.Context, manifest Manifest, source Source) (_ Manifest, err error) {
	if o.hasStarted {
		o.isRepetition = true
	} else if err := objectstore.PutBytes(ctx, o.store, ownerName, []byte(o.ownerID)); err != nil {
		return manifest, err
	}
	o.hasStarted = true
	if o.storedNames, err = o.store.List(ctx, ""); err != nil {
		return manifest, err
	}
	if slices.Contains(o.storedNames, manifestFileName) {
		return manifest, errOutputTaken
	}
	if manifest, err = source.CopyFiles(ctx, manifest, o); err != nil {
		return manifest, err
	}
	for index, file := range manifest.Files {
		if manifest.Files[index] = o.selectObject(file); manifest.Files[index].HasChecksumInName {
			manifest.FormatVersion = checksumNamesFormatVersion
		}
	}
	if manifest.SHA256, err = manifest.computeChecksum(); err != nil {
		return manifest, err
	}
	return manifest, o.putManifest(ctx, manifest)
}

// putManifest completes the backup, and deletes the objects that it does not use.
func (o *Output) putManifest(ctx context.Context, manifest Manifest) error {
	encoded, err := json.MarshalIndent(manifest, "", "  ")
	if err := errors.Join(err, o.checkOwner(ctx)); err != nil {
		return err
	}
	earlierCount := len(filterNames(o.storedNames, manifestMarkerPrefix))
	number := fmt.Sprintf("%06d", earlierCount)
	err = objectstore.PutBytes(ctx, o.store, manifestMarkerPrefix+number, nil)
	if err == nil && earlierCount > 0 {
		err = objectstore.PutBytes(ctx, o.store, repeatedManifestPrefix+number, encoded)
	}
	if err == nil {
		err = objectstore.PutBytes(ctx, o.store, manifestFileName, encoded)
	}
	if err != nil {
		return err
	}
	isUsed := map[string]bool{repeatedManifestPrefix + number: true}
	for _, file := range manifest.Files {
		isUsed[file.GetObjectName()] = true
	}
	return o.deleteUnusedObjects(ctx, isUsed)
}

var errOutputTaken = errors.New("another backup command has taken over --output")

func (o *Output) checkOwner(ctx context.Context) error {
	ownerID, err := objectstore.ReadBytes(ctx, o.store, ownerName)
	if errors.Is(err, fs.ErrNotExist) || err == nil && string(ownerID) != o.ownerID {
		return errOutputTaken
	}
	return err
}

func (o *Output) deleteUnusedObjects(ctx context.Context, isUsed map[string]bool) error {
	names, err := o.store.List(ctx, "")
	if err != nil {
		return err
	}
	return objectstore.DeleteAll(ctx, o.store, slices.DeleteFunc(names, func(name string) bool { return isUsed[name] || !isWrittenBeforeManifest(name) }))
}

func formatReceiptName(file File) string { return receiptPrefix + file.Name + "@" + file.SHA256 }

func (o *Output) isStored(name string) bool {
	_, isStored := slices.BinarySearch(o.storedNames, name)
	return isStored
}

// selectObject sets HasChecksumInName.
func (o *Output) selectObject(file File) File {
	file.HasChecksumInName = o.isRepetition && !o.isStored(formatReceiptName(file))
	return file
}

// ReuseFile implements Destination.
func (o *Output) ReuseFile(ctx context.Context, file File) bool {
	file = o.selectObject(file)
	return o.isRepetition && o.isStored(file.GetObjectName()) || o.Previous != nil && o.Previous.reuseFile(ctx, file)
}

// PutFile implements Destination.
func (o *Output) PutFile(ctx context.Context, file File, content io.Reader) error {
	file = o.selectObject(file)
	content = &guardedReader{input: content, remainingSize: file.Size, checkEnd: func() error { return o.checkOwner(ctx) }}
	if err := o.store.Put(ctx, file.GetObjectName(), content, file.Size); err != nil || file.HasChecksumInName {
		return err
	}
	return o.store.Put(ctx, formatReceiptName(file), strings.NewReader(""), 0)
}
