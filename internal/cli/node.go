package cli

import (
	"cmp"
	"errors"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/base/secret"
	"github.com/transload/transload/internal/transport"
)

// nodeFlags adds the flags of a cluster member to serverFlags.
type nodeFlags struct {
	serverFlags
	tlsDirectory, peerSecretPath string
}

func newNodeCommand(version string) *cobra.Command {
	return addNodeFlags(&cobra.Command{
		Use:   "node",
		Short: "Run one node in the foreground",
		Long:  "Runs one node in the foreground. The nodes of a new cluster wait for `transload init`, unless there is one without --peer-listen.",
		Example: `  transload node --data-dir /var/lib/transload --listen db1:4000 --peer-listen db1:4010 \
    --peers db1:4010,db2:4010,db3:4010 --tls-dir /etc/transload/tls --password-file /etc/transload/password`,
	}, version, (*serverFlags).run)
}

// addNodeFlags completes command with the flags of a node and a body that gets them resolved.
func addNodeFlags(command *cobra.Command, version string, run func(*serverFlags, *cobra.Command) error) *cobra.Command {
	var f nodeFlags
	f.register(command, version)
	config, flags := &f.config.Consensus, command.Flags()
	flags.StringVar(&config.SQLAddress, "advertise", "", "SQL `address` that clients use (default: --listen)")
	flags.StringVar(&config.ListenAddress, "peer-listen", "", "`address` on which to serve other nodes; without it the node is a cluster of one")
	flags.StringVar(&config.PeerAddress, "peer-advertise", "", "peer `address` that other nodes use (default: --peer-listen)")
	flags.Var((*nameList)(&config.InitialPeers), "peers", "peer `addresses` of the initial members, or of a cluster to join; used only while --data-dir is empty")
	flags.StringVar(&config.Zone, "zone", "", "`name` of this node's failure domain, such as an availability zone or a data center")
	flags.StringToStringVar(&config.DialAddresses, "peer-route", nil, "`PEER=ADDRESS`: reach a peer through another address, such as a tunnel's")
	flags.StringVar(&f.tlsDirectory, "tls-dir", "", "`directory` from `transload certificates`; required for peers on other machines")
	flags.StringVar(&f.peerSecretPath, "peer-secret-file", "", "`file` with the secret that authenticates loopback peers without TLS (default: the password)")
	flags.BoolVar(&config.IsSingleMachine, "single-machine", false, "declare that all members always run on this machine, so that a long stop needs no --trust-disk")
	flags.DurationVar(&config.ElectionTimeout, "election-timeout", 0, "time without a leader's messages after which a node campaigns (default 500ms)")
	flags.Var((*byteSize)(&config.LogRetentionBytes), "log-retention", "log to keep for a node that is behind (default: a quarter of the data, at least 2GiB)")
	flags.Var((*byteSize)(&config.SnapshotBytesPerSecond), "snapshot-rate", "bytes per second at which to receive a snapshot (default 400MiB)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := f.resolve(command.ErrOrStderr()); err != nil {
			return err
		}
		if err := f.resolvePeers(); err != nil {
			return err
		}
		return run(&f.serverFlags, command)
	}
	return command
}

func (f *nodeFlags) resolvePeers() (err error) {
	config := &f.config.Consensus
	if config.PeerAddress = cmp.Or(config.PeerAddress, config.ListenAddress); config.PeerAddress == "" {
		if len(config.InitialPeers) > 0 {
			return errors.New("--peers requires --peer-listen")
		}
		if f.tlsDirectory != "" && f.config.SQLCertificate == nil {
			f.config.SQLCertificate, err = transport.OpenPeerCertificates(f.tlsDirectory)
		}
		return err
	}
	if err := errors.Join(checkReachable("advertise", config.SQLAddress), checkReachable("peer-advertise", config.PeerAddress),
		validateAddresses("peers", config.InitialPeers...)); err != nil {
		return err
	}
	switch {
	case f.tlsDirectory != "":
		config.TLS, err = transport.OpenPeerCertificates(f.tlsDirectory)
		return err
	case f.peerSecretPath != "":
		config.Secret, err = secret.Read(f.peerSecretPath)
		return err
	case f.config.Password == "":
		return errors.New("peers must authenticate each other: pass --tls-dir, or set the same " + secret.PasswordVariable + " on all nodes")
	}
	config.Secret = f.config.Password
	return nil
}
