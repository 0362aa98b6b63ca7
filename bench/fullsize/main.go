// Command fullsize runs the main job at the size of the brief, and reports where its time goes. The source is the built-in upstream
// with computed rows. See docs/reference/performance-scale.md.
//
// `run` does everything on one machine. On separate machines, start `upstream` on one and `node` on each other, all with the same
// flags, then run `drive`. Afterward, gather their output directories under one, and pass that to `report`.
package main

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/secret"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/transport"
)

// settings are the flags.
type settings struct {
	dataset
	executable, outputDirectory, tlsDirectory     string
	dataDirectories                               []string
	upstreamAddress, interfaceName                string
	nodeAddresses, nodeArguments                  []string
	nodeIndex, rate, clientCount, sourceCoreCount int
	retention, baselineDuration                   time.Duration
	trafficDuration, outageDuration               time.Duration
	faults                                        []fault

	password string
	// nodeCores is the list of cores for the nodes in the syntax of taskset, or empty for all.
	nodeCores string
	// tlsConfig is nil without tlsDirectory.
	tlsConfig *tls.Config
}

func parseSettings() (*settings, error) {
	s := &settings{password: os.Getenv(secret.PasswordVariable)}
	gigabytes := pflag.Float64("size-gb", 1500, "size of the source's rows")
	pflag.IntVar(&s.indexCount, "indexes", 2, "secondary indexes in random order on each table, from 0 to 2")
	pflag.IntVar(&s.rate, "rate", 6000, "transactions per second of the application")
	pflag.IntVar(&s.clientCount, "clients", 128, "connections of the application")
	pflag.IntVar(&s.sourceCoreCount, "source-cores", runtime.NumCPU()/2, "cores that the command `run` keeps for the upstream and its application; the nodes share the others")
	pflag.StringVar(&s.executable, "binary", "bin/transload-failpoints", "transload, built with the tag failpoints")
	pflag.StringVar(&s.outputDirectory, "output-directory", "dist/full-size", "directory for samples, profiles, logs and the report")
	pflag.StringSliceVar(&s.dataDirectories, "data-directories", []string{os.TempDir()}, "existing directories for the data of the upstream and of each node; the last one also serves the remaining nodes")
	pflag.StringVar(&s.upstreamAddress, "upstream", "127.0.0.1:4109", "SQL address of the upstream; it also uses that port + 20")
	pflag.StringSliceVar(&s.nodeAddresses, "cluster", []string{"127.0.0.1:4100", "127.0.0.1:4101", "127.0.0.1:4102"}, "SQL addresses of the nodes; each also uses its port + 10 and + 20")
	pflag.IntVar(&s.nodeIndex, "node-index", 0, "position in --cluster of the node that the command `node` runs")
	pflag.StringArrayVar(&s.nodeArguments, "node-argument", nil, "flag to pass to each node")
	pflag.StringVar(&s.tlsDirectory, "tls-directory", "", "output of `transload certificates` for all hosts; required on separate machines")
	pflag.StringVar(&s.interfaceName, "interface", "lo", "network interface to sample")
	pflag.DurationVar(&s.retention, "retention", 3*time.Minute, "binlog retention of the upstream")
	pflag.DurationVar(&s.baselineDuration, "baseline", 20*time.Second, "time for which the application runs alone")
	pflag.DurationVar(&s.trafficDuration, "traffic", 30*time.Second, "time for which the application runs on the cluster after the cutover")
	pflag.DurationVar(&s.outageDuration, "outage", 15*time.Minute, "time for which the fault stop-follower keeps a node down")
	faults := pflag.StringSlice("faults", []string{"kill-leader:load:0.5", "kill-leader:comparison:0.5"},
		"each ACTION:PHASE:FRACTION; the actions are kill-leader, erase-follower and stop-follower, and the phases load, comparison and traffic")
	pflag.Parse()
	s.tableRowCount = int64(*gigabytes*1e9) / rowBytes / tableCount
	switch {
	case s.tableRowCount < 1000 || s.tableRowCount >= 1<<31:
		return nil, fmt.Errorf("--size-gb must be from 0.02 to 32000, got %g", *gigabytes)
	case s.indexCount < 0 || s.indexCount > len(indexes):
		return nil, fmt.Errorf("--indexes must be from 0 to %d, got %d", len(indexes), s.indexCount)
	case len(s.dataDirectories) == 0 || s.nodeIndex < 0 || s.nodeIndex >= len(s.nodeAddresses):
		return nil, errors.New("--data-directories must not be empty, and --node-index must be a position in --cluster")
	}
	for _, text := range *faults {
		parsed, err := parseFault(text)
		if err != nil {
			return nil, err
		}
		s.faults = append(s.faults, parsed)
	}
	if s.tlsDirectory != "" {
		authority, err := os.ReadFile(s.getAuthorityPath())
		if err != nil {
			return nil, err
		}
		s.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		s.tlsConfig.RootCAs.AppendCertsFromPEM(authority)
	}
	return s, os.MkdirAll(s.outputDirectory, 0o700)
}

func (s *settings) getAuthorityPath() string {
	return filepath.Join(s.tlsDirectory, transport.AuthorityCertificateName)
}

// listEndpoints returns root's endpoints. As many applications do, their connections omit TLS.
func (s *settings) listEndpoints(addresses ...string) (endpoints []sqlclient.Endpoint) {
	for _, address := range addresses {
		endpoints = append(endpoints, sqlclient.Endpoint{Address: address, User: "root", Password: s.password})
	}
	return endpoints
}

func (s *settings) newAdminClient() *admin.Client {
	endpoints := s.listEndpoints(s.nodeAddresses...)
	for index := range endpoints {
		endpoints[index].TLS = s.tlsConfig
	}
	return admin.NewClient(endpoints)
}

// runLocally runs all servers and the driver, and prints the report after a failure too.
func (s *settings) runLocally(ctx context.Context) error {
	if err := s.separateCores(ctx); err != nil {
		return err
	}
	ctx, stopServers := context.WithCancel(ctx)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.runUpstream(ctx) })
	for index := range s.nodeAddresses {
		group.Go(func() error { return s.runNode(ctx, index) })
	}
	// The removal of the data takes a minute, so the report comes first.
	err := errors.Join(s.drive(ctx), s.printReport())
	stopServers()
	return errors.Join(group.Wait(), err)
}

func runCommand(ctx context.Context) error {
	s, err := parseSettings()
	if err != nil {
		return err
	}
	command := pflag.Arg(0)
	if s.password == "" && command != "run" && command != "report" {
		return fmt.Errorf("$%s must have the same value on all machines", secret.PasswordVariable)
	}
	switch command {
	case "run":
		s.password = rand.Text()
		return s.runLocally(ctx)
	case "upstream":
		return s.runUpstream(ctx)
	case "node":
		return s.runNode(ctx, s.nodeIndex)
	case "drive":
		return s.drive(ctx)
	case "report":
		return s.printReport()
	}
	return fmt.Errorf("expected the command run, upstream, node, drive or report, got %q", command)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}
