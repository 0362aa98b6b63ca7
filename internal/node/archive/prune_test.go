package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/node/backup"
)

// memoryStore calls beforeRequest, which may block, before each access to objects.
type memoryStore struct {
	objects       map[string][]byte
	beforeRequest func(name string)
}

func (s memoryStore) Put(_ context.Context, name string, content io.Reader, _ int64) (err error) {
	s.beforeRequest(name)
	s.objects[name], err = io.ReadAll(content)
	return err
}

func (s memoryStore) Open(_ context.Context, name string) (io.ReadCloser, error) {
	s.beforeRequest(name)
	if content, exists := s.objects[name]; exists {
		return io.NopCloser(bytes.NewReader(content)), nil
	}
	return nil, fs.ErrNotExist
}

func (s memoryStore) List(_ context.Context, directory string) ([]string, error) {
	s.beforeRequest(directory)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.objects)), func(name string) bool { return !strings.HasPrefix(name, directory) }), nil
}

func (s memoryStore) Delete(_ context.Context, name string) error {
	s.beforeRequest(name)
	delete(s.objects, name)
	return nil
}

func claimNewStore(t *testing.T, store memoryStore) {
	_, err := claimStore(t.Context(), store, owner{ServerUUID: uuid.New()})
	require.NoError(t, err)
}

// simulation executes one store request at a time, of the leader or of any deposed one.
type simulation struct {
	random    *rand.Rand
	term      uint64
	committed progressRecord
	now       time.Time
	// hasFailures makes some attempts of a backup fail.
	hasFailures bool
}

// runLeader takes backups, whose files often recur, and prunes. It notices its deposition only where a writer does.
func (s *simulation) runLeader(ctx context.Context, store memoryStore, term uint64) {
	for s.term == term {
		progress := s.committed
		destination, _ := newUploader(ctx, store, progress)
		id, copied := BackupID{Generation: progress.Generation, Term: term, Time: s.now}, backup.Manifest{}
		for _, number := range s.random.Perm(4)[:2] {
			content := fmt.Append(nil, number)
			file := backup.File{Name: string(content), Size: 1, SHA256: fmt.Sprintf("%x", sha256.Sum256(content))}
			if copied.Files = append(copied.Files, file); !destination.ReuseFile(ctx, file) {
				_ = destination.PutFile(ctx, file, bytes.NewReader(content))
			}
		}
		confirmLeadership := func(context.Context) error { return generic.IfElse(s.term == term, nil, context.Canceled) }
		if s.hasFailures && s.random.IntN(4) == 0 {
			// The files of a failed attempt are outdated by the next one.
			for range 3 {
				_ = destination.PutFile(ctx, backup.File{SHA256: fmt.Sprint(s.random.Int())}, strings.NewReader(""))
			}
			destination, _ = newUploader(ctx, store, progress)
			if mayAbandon, _ := destination.mayAbandonGeneration(ctx); mayAbandon && s.term == term {
				s.committed.abandonGeneration()
				_ = pruneStore(ctx, store, s.committed, 5*time.Second, s.now)
			}
		} else if destination.putManifest(ctx, id, manifest{Backup: copied}, confirmLeadership) == nil && s.term == term {
			s.committed.addBackup(id, s.now, "")
			_ = pruneStore(ctx, store, s.committed, 5*time.Second, s.now) // It may fail in a deposed leader.
		}
	}
}

// The archive is verified after every request, so this also covers a crash at each step of a backup or a pruning.
func TestDelayedRequestsOfDeposedLeadersDamageNothing(t *testing.T) {
	for seed := range uint64(3) {
		synctest.Test(t, func(t *testing.T) {
			ctx, direct := t.Context(), memoryStore{map[string][]byte{}, func(string) {}}
			claimNewStore(t, direct)
			s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), committed: progressRecord{Generation: 1}, now: time.Now().UTC(), hasFailures: seed >= 2}
			var mutex sync.Mutex
			pending := map[string]chan struct{}{}
			executeRequest := func(name string) {
				release := pending[name]
				delete(pending, name)
				close(release)
				synctest.Wait()
			}
			defer func() {
				for s.term++; len(pending) > 0; {
					executeRequest(slices.Min(slices.Collect(maps.Keys(pending))))
				}
			}()
			for step := range 800 {
				if s.now = s.now.Add(time.Second); step == 0 || s.random.IntN(18) == 0 {
					s.term++
					term := s.term
					go s.runLeader(ctx, memoryStore{direct.objects, func(name string) {
						release := make(chan struct{})
						mutex.Lock()
						pending[fmt.Sprintf("%05d %s", term, name)] = release
						mutex.Unlock()
						<-release
					}}, term)
					synctest.Wait()
				}
				names := slices.Sorted(maps.Keys(pending))
				name := names[len(names)-1]
				if s.random.IntN(9) == 0 {
					name = names[s.random.IntN(len(names))]
				}
				if executeRequest(name); s.committed.LastBackup != nil {
					reader, err := Open(ctx, direct)
					require.NoError(t, err)
					require.Contains(t, reader.backups, *s.committed.LastBackup)
					require.NoError(t, reader.Verify(ctx), "seed %d, step %d, request %s", seed, step, name)
				}
			}
			require.Greater(t, s.committed.Generation, uint64(15))
			require.Less(t, len(direct.objects), 30+int(s.term), "pruning bounds the archive")
		})
	}
}

type fullStore struct{ memoryStore }

func (fullStore) Put(context.Context, string, io.Reader, int64) error { return syscall.ENOSPC }

func TestFullStoreIsPruned(t *testing.T) {
	store, startTime := memoryStore{map[string][]byte{}, func(string) {}}, time.Unix(1e9, 0).UTC()
	expired, last := BackupID{Generation: 1, Term: 1, Time: startTime}, BackupID{Generation: 2, Term: 2, Time: startTime}
	for _, id := range []BackupID{expired, last} {
		require.NoError(t, putDocument(t.Context(), store, id.formatName(), manifest{}))
	}
	err := pruneStore(t.Context(), fullStore{store}, progressRecord{Generation: 3, LastBackup: &last}, time.Second, startTime.Add(time.Hour))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, []string{last.formatName()}, slices.Collect(maps.Keys(store.objects)))
}

func TestDeletedManifestIsReportedUntilItExpires(t *testing.T) {
	ctx, store, startTime := t.Context(), memoryStore{map[string][]byte{}, func(string) {}}, time.Unix(1e9, 0).UTC()
	claimNewStore(t, store)
	deleted, last := BackupID{Generation: 1, Term: 1, Time: startTime}, BackupID{Generation: 2, Term: 1, Time: startTime.Add(time.Minute)}
	for _, id := range []BackupID{deleted, last} {
		require.NoError(t, (&uploader{store: store}).putManifest(ctx, id, manifest{}, context.Context.Err))
	}
	delete(store.objects, deleted.formatName())
	verify := func() error {
		reader, err := Open(ctx, store)
		require.NoError(t, err)
		return reader.Verify(ctx)
	}
	progress := progressRecord{Generation: 3, LastBackup: &last}
	require.ErrorContains(t, pruneStore(ctx, store, progress, time.Hour, last.Time), deleted.formatName())
	require.ErrorContains(t, verify(), deleted.formatName())
	require.NoError(t, pruneStore(ctx, store, progress, time.Hour, last.Time.Add(2*time.Hour)))
	require.NoError(t, verify())
}

func TestClockJumpExpiresNoBackup(t *testing.T) {
	store, startTime := memoryStore{map[string][]byte{}, func(string) {}}, time.Unix(1e9, 0).UTC()
	first, last := BackupID{Generation: 1, Term: 1, Time: startTime}, BackupID{Generation: 2, Term: 1, Time: startTime}
	for _, id := range []BackupID{first, last} {
		require.NoError(t, putDocument(t.Context(), store, id.formatName(), manifest{}))
	}
	progress := progressRecord{Generation: 3, LastBackup: &last, UpdateTime: startTime}
	progress.advanceClock(startTime.AddDate(0, 1, 0), time.Minute)
	require.NoError(t, pruneStore(t.Context(), store, progress, time.Hour, progress.UpdateTime))
	require.Contains(t, store.objects, first.formatName())

	progress.advanceClock(progress.UpdateTime.Add(time.Hour), time.Hour)
	require.NoError(t, pruneStore(t.Context(), store, progress, time.Hour, progress.UpdateTime))
	require.NotContains(t, store.objects, first.formatName())
}
