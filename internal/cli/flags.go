package cli

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/base/secret"
)

// byteSize is a flag value such as 512MiB or 2GB.
type byteSize int64

func (s *byteSize) Set(text string) error {
	if strings.Contains(text, ",") {
		return fmt.Errorf("the comma in %q is ambiguous; write a decimal point and no thousands separator, as in 1.5MB", text)
	}
	size, err := humanize.ParseBytes(strings.TrimSpace(text))
	// Zero means unlimited, so a fraction of a byte must not round to it.
	if err != nil || size > math.MaxInt64 || size == 0 && strings.ContainsAny(text, "123456789") {
		return fmt.Errorf("expected a size such as 512MiB or 2GB, got %q", text)
	}
	*s = byteSize(size)
	return nil
}

func (s *byteSize) String() string {
	if *s == 0 {
		return "0"
	}
	return strings.ReplaceAll(humanize.IBytes(uint64(*s)), " ", "")
}

func (*byteSize) Type() string { return "size" }

// nameList is a comma-separated flag value, in which spaces around elements do not count.
type nameList []string

func (l *nameList) Set(text string) error {
	previousLength := len(*l)
	for element := range strings.SplitSeq(text, ",") {
		if element = strings.TrimSpace(element); element != "" {
			*l = append(*l, element)
		}
	}
	if len(*l) == previousLength {
		return fmt.Errorf("expected a comma-separated list, got %q", text)
	}
	return nil
}

func (l *nameList) String() string { return strings.Join(*l, ",") }

func (*nameList) Type() string { return "list" }

func validateAddresses(flagName string, addresses ...string) error {
	for _, address := range addresses {
		_, port, err := net.SplitHostPort(address)
		if err == nil {
			_, err = strconv.ParseUint(port, 10, 16)
		}
		if err != nil {
			return fmt.Errorf("--%s: expected HOST:PORT, got %q", flagName, address)
		}
	}
	return nil
}

// checkReachable refuses an address that other machines could not dial.
func checkReachable(flagName, address string) error {
	if err := validateAddresses(flagName, address); err != nil {
		return err
	}
	if host, _, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() {
		return errors.New("other nodes cannot reach " + address + "; set --" + flagName + " to this machine's HOST:PORT")
	}
	return nil
}

// validatePathFlags rejects a URL, which is also a valid relative path, in each flag whose usage names its value as a path.
// The error has only the scheme, since a URL may contain a password.
func validatePathFlags(command *cobra.Command) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		valueName, _ := pflag.UnquoteUsage(flag)
		if scheme := objectstore.FindScheme(flag.Value.String()); scheme != "" && slices.Contains([]string{"file", "directory", "path"}, valueName) {
			err = errors.Join(err, fmt.Errorf("--%s: expected a local %s, got a URL that begins with %q", flag.Name, valueName, scheme))
		}
	})
	return err
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func addDataDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "data-dir", "", "`directory` of the data")
	requireFlags(command, "data-dir")
}

func addPasswordFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "password-file", "", "`file` with the password, in place of $"+secret.PasswordVariable)
}

// readPassword returns the content of path if that is set, and otherwise the environment variable, which may be empty.
func readPassword(path, variable string) (string, error) {
	if path == "" {
		return os.Getenv(variable), nil
	}
	return secret.Read(path)
}

func addNoEncryptionFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("no-encryption", false, "write to s3:// without a key, so that whoever can read the bucket gets all rows and account hashes")
}

func addEncryptionKeyFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "encryption-key-file", "", "`file` with the key of backups and of the archive, as 64 hexadecimal digits")
}
