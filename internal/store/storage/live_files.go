package storage

import (
	"fmt"
)

// liveTable is an sstable of the current state. Several may share one file.
type liveTable struct {
	level  int
	number uint64
	name   string
	// size includes the parts of blobs that the table refers to.
	size              uint64
	smallest, largest []byte
	blobs             []*liveBlob
}

// liveBlob is a blob file of the current state. A rewrite keeps its id and changes its number.
type liveBlob struct {
	id, number uint64
	name       string
	size       int64
}

// visitLiveFiles calls visit with the files of the current state, none of which is deleted during the call.
func (d *DB) visitLiveFiles(visit func(tables []liveTable, blobs []*liveBlob) error) error {
	// No other method of Pebble lists blob files. Only an iterator keeps a version valid.
	version := d.db.DebugCurrentVersion()
	iterator, err := d.db.NewIter(nil)
	if err != nil {
		return err
	}
	defer iterator.Close()
	if version != d.db.DebugCurrentVersion() {
		return d.visitLiveFiles(visit)
	}
	var tables []liveTable
	var blobs []*liveBlob
	blobsByID := map[uint64]*liveBlob{}
	for file := range version.BlobFiles.All() {
		listed := &liveBlob{uint64(file.FileID), uint64(file.Physical.FileNum), file.Physical.FileNum.String() + blobSuffix, int64(file.Physical.Size)}
		blobs, blobsByID[listed.id] = append(blobs, listed), listed
	}
	for level := range version.Levels {
		for table := range version.Levels[level].All() {
			listed := liveTable{
				level: level, number: uint64(table.TableNum), name: table.TableBacking.DiskFileNum.String() + tableSuffix,
				size: table.Size + table.EstimatedReferenceSize(), smallest: table.Smallest().UserKey, largest: table.Largest().UserKey,
			}
			for _, reference := range table.BlobReferences {
				listed.blobs = append(listed.blobs, blobsByID[uint64(reference.FileID)])
			}
			tables = append(tables, listed)
		}
	}
	return visit(tables, blobs)
}

// listLiveFiles is visitLiveFiles for a caller that needs only the lists.
func (d *DB) listLiveFiles() (tables []liveTable, blobs []*liveBlob, err error) {
	err = d.visitLiveFiles(func(liveTables []liveTable, liveBlobs []*liveBlob) error {
		tables, blobs = liveTables, liveBlobs
		return nil
	})
	return tables, blobs, err
}

func (d *DB) getPath(name string) string { return d.filesystem.PathJoin(d.directory, name) }

// checkBlobSizes does for blob files what pebble.Open does for sstables.
func (d *DB) checkBlobSizes() error {
	return d.visitLiveFiles(func(_ []liveTable, blobs []*liveBlob) error {
		for _, file := range blobs {
			info, err := d.filesystem.Stat(d.getPath(file.name))
			if err != nil {
				return classifyError(d.directory, err)
			}
			if info.Size() != file.size {
				return newCorruptionError(d.getPath(file.name), fmt.Errorf("the file has %d bytes, expected %d", info.Size(), file.size))
			}
		}
		return nil
	})
}
