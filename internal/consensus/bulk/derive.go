package bulk

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/transport"
)

const (
	deriveService = "file-derive"
	// derivedFileLifetime is how long a derived file waits for the download that it replaces, unless another derivation ends first.
	derivedFileLifetime = 2 * time.Minute
	// inputDownloadCount is the number of missing inputs that are fetched at once.
	inputDownloadCount = 4
)

// Derivation describes files that a member can compute from stored ones faster than it can receive them. A result is
// used only in place of a download with the same size and checksum, so one that fails or differs costs only time.
type Derivation struct {
	Inputs     []logentry.FileReference `json:"inputs"`
	Parameters []byte                   `json:"parameters"`
}

// DeriveFunc writes the files of a Derivation to paths from newPath. It leaves none after an error.
type DeriveFunc func(ctx context.Context, parameters []byte, inputPaths []string, newPath func() string) ([]diskfile.WrittenFile, error)

type deriveRequest struct {
	Derivation
	// Sources have the inputs.
	Sources []Source `json:"sources"`
}

// fileContent identifies the bytes of a file.
type fileContent struct {
	size     int64
	checksum uint64
}

// RequestDerivation returns once the peer at address has the results of derivation, or has decided to download them.
func (s *Store) RequestDerivation(ctx context.Context, address string, derivation Derivation, sources []Source) error {
	_, err := transport.Call[struct{}](ctx, s.options.Dial, address, deriveService, deriveRequest{derivation, sources})
	return err
}

func (s *Store) deriveFiles(ctx context.Context, request deriveRequest) (struct{}, error) {
	// A download takes a tenth of the processor time of a derivation.
	if s.linkUsage.hasSpareCapacity(time.Now()) {
		return struct{}{}, nil
	}
	// One derivation at a time bounds the memory of a member that is slower than the others.
	if !s.derivationMutex.TryLock() {
		return struct{}{}, errors.New("an earlier derivation is still running")
	}
	defer s.derivationMutex.Unlock()
	var downloads errgroup.Group
	downloads.SetLimit(inputDownloadCount)
	paths := make([]string, len(request.Inputs))
	for i, input := range request.Inputs {
		paths[i] = s.FormatPath(input.ID)
		downloads.Go(func() error { return s.StartDownload(input, request.Sources).Wait(ctx) })
	}
	if err := downloads.Wait(); err != nil {
		return struct{}{}, err
	}
	files, err := s.options.DeriveFiles(ctx, request.Parameters, paths, s.NewScratchPath)
	for _, file := range files {
		s.derivedPaths.Store(fileContent{file.Size, file.Checksum}, file.Path)
	}
	if s.derivationExpiry != nil {
		s.derivationExpiry.Reset(0)
	}
	s.derivationExpiry = time.AfterFunc(derivedFileLifetime, func() {
		for _, file := range files {
			s.derivedPaths.CompareAndDelete(fileContent{file.Size, file.Checksum}, file.Path)
			_ = s.options.FS.Remove(file.Path) // Open removes what is left.
		}
	})
	return struct{}{}, err
}

// storeDerivedFile reports whether a derived file has become the stored file of reference.
func (s *Store) storeDerivedFile(reference logentry.FileReference) bool {
	found, isDerived := s.derivedPaths.LoadAndDelete(fileContent{reference.Size, reference.Checksum})
	if !isDerived {
		return false
	}
	// The download that follows a failure reports a faulty disk.
	filesystem, file := s.options.FS, diskfile.WrittenFile{Path: found.(string), Size: reference.Size, Checksum: reference.Checksum}
	return diskfile.SyncFile(filesystem, file.Path) == nil && file.Verify(filesystem, diskfile.SkipThrottling) == nil &&
		diskfile.RenameDurably(filesystem, file.Path, s.FormatPath(reference.ID)) == nil
}
