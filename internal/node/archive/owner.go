package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/google/uuid"

	"github.com/transload/transload/internal/base/objectstore"
)

// ErrNoArchive means that a location has no owner object.
var ErrNoArchive = errors.New("the location has no archive: it lacks " + ownerDirectory + "/UUID.json")

type owner struct {
	FormatVersion int       `json:"format_version"`
	ServerUUID    uuid.UUID `json:"server_uuid"`
}

func formatOwnerName(serverUUID uuid.UUID) string {
	return ownerDirectory + "/" + serverUUID.String() + ".json"
}

// readOwner returns the server UUID of the archive's cluster.
func readOwner(ctx context.Context, store objectstore.Store) (uuid.UUID, error) {
	names, err := store.List(ctx, ownerDirectory)
	switch names = slices.DeleteFunc(names, isTemporary); {
	case err != nil:
		return uuid.Nil, err
	case len(names) == 0:
		return uuid.Nil, ErrNoArchive
	case len(names) > 1:
		return uuid.Nil, fmt.Errorf("several clusters have claimed the archive: %v", names)
	}
	stored, err := readDocument[owner](ctx, store, names[0])
	if err == nil && stored.FormatVersion != formatVersion {
		err = fmt.Errorf("the archive has format version %d, and this release reads version %d", stored.FormatVersion, formatVersion)
	}
	return stored.ServerUUID, err
}

// claimStore makes an empty store the archive of serverUUID, or accepts one that already is.
func claimStore(ctx context.Context, store objectstore.Store, serverUUID uuid.UUID) error {
	current, err := readOwner(ctx, store)
	if err == nil && current != serverUUID {
		return fmt.Errorf("the location has the archive of another cluster: its server UUID is %s, and this cluster's is %s; "+
			"a restored or recovered cluster needs a new location too", current, serverUUID)
	}
	if !errors.Is(err, ErrNoArchive) {
		return err
	}
	if names, err := store.List(ctx, ""); err != nil {
		return err
	} else if names = slices.DeleteFunc(names, isTemporary); len(names) > 0 {
		return fmt.Errorf("the location is neither empty nor an archive: it has %s", names[0])
	}
	if err := putDocument(ctx, store, formatOwnerName(serverUUID), owner{formatVersion, serverUUID}); err != nil {
		return err
	}
	// Of two concurrent claims, at least one sees the other here.
	if _, err := readOwner(ctx, store); err != nil {
		return errors.Join(err, store.Delete(ctx, formatOwnerName(serverUUID)))
	}
	return nil
}

// checkOwner fails unless this node reaches the claimed store, with its key.
func checkOwner(ctx context.Context, store objectstore.Store, serverUUID uuid.UUID) error {
	_, err := readDocument[owner](ctx, store, formatOwnerName(serverUUID))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the archive has no %s: it was deleted, or is a directory that this node does not share", formatOwnerName(serverUUID))
	}
	return err
}
