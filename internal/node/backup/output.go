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
// It also has an empty receipt for each saved file, named receiptPrefix, NAME, "@" and SHA256.
const (
	incompletePrefix = "incomplete-"
	ownerName        = incompletePrefix + "owner"
	receiptPrefix    = incompletePrefix + "receipt-"
)

// Output is the location of one new backup.
type Output struct {
	// Previous is nil for a full copy.
	Previous *Previous

	store   objectstore.Store
	ownerID string
	// storedNames and savedChecksums, which is by file name, describe the start of the current Save.
	storedNames    []string
	savedChecksums map[string]string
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
	if len(names) > 0 {
		_, err := objectstore.ReadBytes(ctx, store, ownerName)
		if errors.Is(err, fs.ErrNotExist) || slices.ContainsFunc(names, func(name string) bool { return !isWrittenBeforeManifest(name) }) {
			return nil, fmt.Errorf("%s is not empty", location)
		} else if err != nil {
			return nil, err
		}
	}
	return &Output{store: store, ownerID: rand.Text()}, nil
}

func isWrittenBeforeManifest(name string) bool {
	return strings.HasPrefix(name, incompletePrefix) || strings.HasPrefix(name, dataDirectory+"/")
}

// Save writes the files of manifest that an interrupted call has not, and then the manifest with their checksums.
func (o *Output) Save(ctx context.Context, manifest Manifest, source Source) (_ Manifest, err error) {
	if o.savedChecksums == nil {
		if err := objectstore.PutBytes(ctx, o.store, ownerName, []byte(o.ownerID)); err != nil {
			return manifest, err
		}
	}
	if o.storedNames, err = o.store.List(ctx, ""); err != nil {
		return manifest, err
	}
	if slices.Contains(o.storedNames, manifestFileName) {
		return manifest, errOutputTaken
	}
	o.savedChecksums = map[string]string{}
	for _, name := range o.storedNames {
		if receipt, isReceipt := strings.CutPrefix(name, receiptPrefix); isReceipt && !strings.HasSuffix(name, objectstore.TemporarySuffix) {
			fileName, checksum, _ := strings.Cut(receipt, "@")
			o.savedChecksums[fileName] = checksum
		}
	}
	if manifest, err = source.CopyFiles(ctx, manifest, o); err != nil {
		return manifest, err
	}
	encoded, err := json.MarshalIndent(manifest, "", "  ")
	if err := errors.Join(err, o.checkOwner(ctx)); err != nil {
		return manifest, err
	}
	if err := objectstore.PutBytes(ctx, o.store, manifestFileName, encoded); err != nil {
		return manifest, err
	}
	return manifest, o.deleteUnusedObjects(ctx, manifest)
}

var errOutputTaken = errors.New("another backup command has taken over --output")

func (o *Output) checkOwner(ctx context.Context) error {
	ownerID, err := objectstore.ReadBytes(ctx, o.store, ownerName)
	if errors.Is(err, fs.ErrNotExist) || err == nil && string(ownerID) != o.ownerID {
		return errOutputTaken
	}
	return err
}

func (o *Output) deleteUnusedObjects(ctx context.Context, manifest Manifest) error {
	names, err := o.store.List(ctx, "")
	if err != nil {
		return err
	}
	isUsed := map[string]bool{}
	for _, file := range manifest.Files {
		isUsed[getDataName(file)] = true
	}
	return objectstore.DeleteAll(ctx, o.store, slices.DeleteFunc(names, func(name string) bool { return isUsed[name] || !isWrittenBeforeManifest(name) }))
}

// deleteReceipt must precede the replacement of a file.
func (o *Output) deleteReceipt(ctx context.Context, fileName string) error {
	if checksum, isSaved := o.savedChecksums[fileName]; isSaved {
		return o.store.Delete(ctx, receiptPrefix+fileName+"@"+checksum)
	}
	return nil
}

// ReuseFile implements Destination.
func (o *Output) ReuseFile(ctx context.Context, file File) bool {
	if _, isStored := slices.BinarySearch(o.storedNames, getDataName(file)); isStored {
		return o.savedChecksums[file.Name] == file.SHA256
	}
	return o.Previous != nil && o.deleteReceipt(ctx, file.Name) == nil && o.Previous.reuseFile(ctx, file)
}

// PutFile implements Destination.
func (o *Output) PutFile(ctx context.Context, file File, content io.Reader) error {
	if err := o.deleteReceipt(ctx, file.Name); err != nil {
		return err
	}
	content = &guardedReader{input: content, remainingSize: file.Size, checkEnd: func() error { return o.checkOwner(ctx) }}
	if err := o.store.Put(ctx, getDataName(file), content, file.Size); err != nil {
		return err
	}
	return o.store.Put(ctx, receiptPrefix+file.Name+"@"+file.SHA256, strings.NewReader(""), 0)
}
