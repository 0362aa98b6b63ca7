// Package objectstore keeps named objects in a directory or under a prefix of an S3 bucket, optionally encrypted.
package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/poll"
)

// maxAttemptCount makes Retry outlast an outage of about 25 s.
const maxAttemptCount = 10

// ErrUnavailable marks a failure of the network or the server, after which the same request may succeed.
var ErrUnavailable = errors.New("the object store is unavailable")

var schemePattern = regexp.MustCompile(`^\s*[A-Za-z][A-Za-z0-9+.-]*://`)

// Store is safe for concurrent use. Names are relative paths with slashes.
type Store interface {
	// Put atomically and durably creates or replaces an object with the size bytes of content.
	// It stores nothing if content fails before its last byte.
	Put(ctx context.Context, name string, content io.Reader, size int64) error
	// Open fails with fs.ErrNotExist if the object is absent.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	// List returns the sorted names of all objects below directory, which is empty for the whole store.
	List(ctx context.Context, directory string) ([]string, error)
	// Delete succeeds if the object is absent.
	Delete(ctx context.Context, name string) error
}

// FindScheme returns the start of location through "://", or "" for a local path.
func FindScheme(location string) string { return schemePattern.FindString(location) }

// Open returns the store at location, a directory or an s3:// URL, without accessing it. key is nil for no encryption.
func Open(location string, key *Key) (Store, error) {
	switch scheme := FindScheme(location); {
	case location == "":
		return nil, errors.New("expected a directory or an s3:// URL, got an empty value")
	case scheme == "":
		return encryptingStore{directoryStore(location), key}, nil
	case scheme == "s3://":
		store, err := openS3(location)
		return encryptingStore{store, key}, err
	default:
		return nil, fmt.Errorf("expected a directory or an s3:// URL, got a URL that begins with %q", scheme)
	}
}

// RequireKey fails if location is a bucket that would get unencrypted objects. Unlike a directory, it has no permissions that Put could restrict.
func RequireKey(location string, key *Key) error {
	if key == nil && FindScheme(location) == "s3://" {
		return ErrNoKey
	}
	return nil
}

// Retry repeats attempt, a bounded number of times, while it fails with ErrUnavailable.
func Retry(ctx context.Context, attempt func() error) error {
	backoff := poll.Backoff{Minimum: 50 * time.Millisecond, Maximum: 15 * time.Second}
	for attemptCount := 1; ; attemptCount++ {
		if err := attempt(); !errors.Is(err, ErrUnavailable) || attemptCount == maxAttemptCount || backoff.Wait(ctx) != nil {
			return err
		}
	}
}

// PutBytes is Store.Put with Retry.
func PutBytes(ctx context.Context, store Store, name string, content []byte) error {
	return Retry(ctx, func() error { return store.Put(ctx, name, bytes.NewReader(content), int64(len(content))) })
}

// ReadBytes returns the content of an object of at most 256 MiB.
func ReadBytes(ctx context.Context, store Store, name string) ([]byte, error) {
	const maxSize = 256 << 20
	reader, err := store.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	content, err := io.ReadAll(io.LimitReader(reader, maxSize+1))
	if len(content) > maxSize {
		err = fmt.Errorf("its size exceeds %d bytes", maxSize)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return content, nil
}

// DeleteAll deletes objects in parallel, until one deletion fails.
func DeleteAll(ctx context.Context, store Store, names []string) error {
	const parallelRequestCount = 8
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRequestCount)
	for _, name := range names {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return store.Delete(ctx, name)
		})
	}
	return group.Wait()
}
