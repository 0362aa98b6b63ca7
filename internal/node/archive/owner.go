package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/transload/transload/internal/base/objectstore"
)

// ErrNoArchive means that a location has no owner object.
var ErrNoArchive = errors.New("the location has no archive: it lacks " + ownerDirectory + "/UUID.json")

type owner struct {
	ServerUUID uuid.UUID `json:"server_uuid"`
	// ArchiveID tells apart two archives of one cluster, such as a mount and the directory below it.
	// It is empty if release 96ea947 has created the archive.
	ArchiveID string `json:"archive_id,omitempty"`
}

type ownerDocument struct {
	FormatVersion int `json:"format_version"`
	owner
}

func formatOwnerName(serverUUID uuid.UUID) string {
	return ownerDirectory + "/" + serverUUID.String() + ".json"
}

func isOwnerName(name string) bool {
	serverUUID, err := uuid.Parse(strings.TrimSuffix(path.Base(name), ".json"))
	return err == nil && name == formatOwnerName(serverUUID)
}

// readOwner returns the identity of the archive.
func readOwner(ctx context.Context, store objectstore.Store) (owner, error) {
	names, err := store.List(ctx, ownerDirectory)
	switch names = slices.DeleteFunc(names, func(name string) bool { return !isOwnerName(name) }); {
	case err != nil:
		return owner{}, err
	case len(names) == 0:
		return owner{}, ErrNoArchive
	case len(names) > 1:
		return owner{}, fmt.Errorf("several clusters have claimed the archive: %v", names)
	}
	stored, err := readDocument[ownerDocument](ctx, store, names[0])
	if err == nil && stored.FormatVersion != formatVersion {
		err = fmt.Errorf("the archive has format version %d, and this release reads version %d", stored.FormatVersion, formatVersion)
	}
	return stored.owner, err
}

// claimStore makes an empty store the archive of requestedOwner, or accepts one of that cluster. It returns the owner of the store.
func claimStore(ctx context.Context, store objectstore.Store, requestedOwner owner) (owner, error) {
	current, err := readOwner(ctx, store)
	if err == nil && current.ServerUUID != requestedOwner.ServerUUID {
		return current, fmt.Errorf("the location has the archive of another cluster: its server UUID is %s, and this cluster's is %s; "+
			"a restored or recovered cluster needs a new location too", current.ServerUUID, requestedOwner.ServerUUID)
	}
	if !errors.Is(err, ErrNoArchive) {
		return current, err
	}
	if names, err := store.List(ctx, ""); err != nil {
		return current, err
	} else if names = slices.DeleteFunc(names, isTemporary); len(names) > 0 {
		return current, fmt.Errorf("the location is neither empty nor an archive: it has %s", names[0])
	}
	name := formatOwnerName(requestedOwner.ServerUUID)
	if err := putDocument(ctx, store, name, ownerDocument{formatVersion, requestedOwner}); err != nil {
		return current, err
	}
	// Of two concurrent claims, at least one sees the other here.
	if current, err = readOwner(ctx, store); err != nil {
		return current, errors.Join(err, store.Delete(ctx, name))
	}
	return current, nil
}

// checkOwner fails unless this node reaches the claimed store, with its key.
func checkOwner(ctx context.Context, store objectstore.Store, expected owner) error {
	name := formatOwnerName(expected.ServerUUID)
	stored, err := readDocument[ownerDocument](ctx, store, name)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the archive has no %s: it was deleted, or is a directory that this node does not share", name)
	} else if err == nil && stored.owner != expected {
		return fmt.Errorf("%s has the archive ID %q, expected %q: the archive was replaced, or is a directory that not all nodes share", name, stored.ArchiveID, expected.ArchiveID)
	}
	return err
}
