package harness

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/tabledigest"
)

// FindTransload returns nil for a peer.
func FindTransload(t Target) *TransloadTarget {
	if running, isRunning := t.(*runningTarget); isRunning {
		t = running.Target
	}
	cluster, _ := t.(*TransloadTarget)
	return cluster
}

const runningSourceName = "source"

func (s Settings) UsesRunningServers() bool { return len(s.running) > 0 }

// addRunningSystems uses servers on other machines. TRANSLOAD_PASSWORD is the password of root on all of them.
func (b *Benchmark) addRunningSystems() error {
	for _, argument := range b.running {
		name, addresses, hasName := strings.Cut(argument, "=")
		if !hasName {
			return fmt.Errorf("--running has %q; expected NAME=HOST:PORT,...", argument) //nolint:staticcheck // The dots are syntax.
		}
		var endpoints []sqlclient.Endpoint
		for address := range strings.SplitSeq(addresses, ",") {
			endpoints = append(endpoints, sqlclient.Endpoint{Address: address, User: "root", Password: os.Getenv("TRANSLOAD_PASSWORD")})
		}
		t := &runningTarget{}
		switch {
		case name == runningSourceName:
			b.RunningSource = &endpoints[0]
			continue
		case slices.Contains(PeerNames, name):
			t.Target = &peerTarget{endpoints: endpoints, isGroup: name == GroupPeerName, clonesSource: name == ClonePeerName}
		default:
			t.Target = &TransloadTarget{Endpoints: endpoints, Admin: admin.NewClient(endpoints), isUnthrottled: name == unthrottledLabel}
		}
		b.Systems = append(b.Systems, System{name, func(ctx context.Context) (Target, error) { return t, t.discardData(ctx) }})
	}
	return nil
}

// runningTarget outlives the measures, so it follows the source only during a run.
type runningTarget struct {
	Target
	isLoaded, isFollowing bool
}

// discardData makes the servers ready for another load.
func (t *runningTarget) discardData(ctx context.Context) (err error) {
	if !t.isLoaded {
		return nil
	}
	switch target := t.Target.(type) {
	case *TransloadTarget:
		_, err = admin.AbortMigration.Call(ctx, target.Admin, migration.AbortRequest{Discard: true})
	case *peerTarget:
		if !target.clonesSource {
			err = errors.New("with --running, a peer other than clone can be loaded only once")
		}
	}
	t.isLoaded = err != nil
	return err
}

func (t *runningTarget) StartTakeover(ctx context.Context, origin sqlclient.Endpoint, database string) error {
	t.isLoaded, t.isFollowing = true, true
	return t.Target.StartTakeover(ctx, origin, database)
}

func (t *runningTarget) SetFollowing(ctx context.Context, isFollowing bool) error {
	if t.isFollowing == isFollowing {
		return nil
	}
	t.isFollowing = isFollowing
	return t.Target.SetFollowing(ctx, isFollowing)
}

func (t *runningTarget) Close() {
	if err := t.SetFollowing(context.Background(), false); err != nil {
		log.Print(err)
	}
}

// ComputeDigestsInServer has the server hash its rows, because sending the rows of every node to one
// machine takes longer than the run that they verify.
func ComputeDigestsInServer(ctx context.Context, queryer sqlclient.Queryer, database string) (map[string]tabledigest.Digest, error) {
	hashes := map[string][]string{}
	err := sqlclient.VisitRows(ctx, queryer, "SELECT TABLE_NAME, COLUMN_NAME FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = "+
		catalog.QuoteString(database)+" ORDER BY ORDINAL_POSITION", func(values []sql.RawBytes) error {
		table := string(values[0])
		hashes[table] = append(hashes[table], "IFNULL(CRC32("+catalog.QuoteIdentifier(string(values[1]))+"), -1)")
		return nil
	})
	if err != nil {
		return nil, err
	}
	digests := map[string]tabledigest.Digest{}
	var mutex sync.Mutex
	var group errgroup.Group
	for table, columnHashes := range hashes {
		query := "SELECT COUNT(*), IFNULL(SUM(CRC32(CONCAT_WS(',', " + strings.Join(columnHashes, ", ") + "))), 0) FROM " + catalog.QuoteQualifiedName(database, table)
		group.Go(func() error {
			return sqlclient.VisitRows(ctx, queryer, query, func(values []sql.RawBytes) error {
				var digest tabledigest.Digest
				_, err := fmt.Sscan(string(values[0])+" "+string(values[1]), &digest.RowCount, &digest.HashSum)
				mutex.Lock()
				defer mutex.Unlock()
				digests[table] = digest
				return err
			})
		})
	}
	return digests, group.Wait()
}
