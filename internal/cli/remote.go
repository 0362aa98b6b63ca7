package cli

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/base/secret"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/node/admin"
)

// remote is what a command needs to call a cluster and print the result.
type remote struct {
	client    *admin.Client
	endpoints []sqlclient.Endpoint
	arguments []string
	output    io.Writer
	// progressOutput keeps progress out of output that scripts parse.
	progressOutput io.Writer
	printsJSON     bool
}

// newRemoteCommand completes command with the connection flags and a body.
func newRemoteCommand(command *cobra.Command, run func(context.Context, *remote) error) *cobra.Command {
	var addresses nameList
	var user, passwordPath, authorityPath string
	var printsJSON, skipsVerification bool
	flags := command.Flags()
	flags.Var(&addresses, "cluster", "SQL `addresses` of the nodes, comma-separated; any live one is enough")
	flags.StringVar(&user, "user", "root", "`account` with the SUPER privilege")
	addPasswordFlag(command, &passwordPath)
	flags.StringVar(&authorityPath, "tls-ca", "", "verify the nodes with the CA certificate in this `file` (default: the system's, except on loopback)")
	flags.BoolVar(&skipsVerification, "tls-skip-verify", false, "without --tls-ca, send the password to nodes whose identity is not verified")
	flags.BoolVar(&printsJSON, "json", false, "print the result as JSON")
	requireFlags(command, "cluster")
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := validateAddresses("cluster", addresses...); err != nil {
			return err
		}
		password, err := readPassword(passwordPath, secret.PasswordVariable)
		if err != nil {
			return err
		}
		if password == "" {
			return fmt.Errorf("no password: set %s, or pass --password-file (`cluster up` generates DATA_DIR/password)", secret.PasswordVariable)
		}
		tlsConfig, err := loadClientTLSConfig(authorityPath, skipsVerification)
		if err != nil {
			return err
		}
		session := &remote{arguments: arguments, output: command.OutOrStdout(), progressOutput: command.ErrOrStderr(), printsJSON: printsJSON}
		for _, address := range addresses {
			session.endpoints = append(session.endpoints, sqlclient.Endpoint{
				Address: address, User: user, Password: password, TLS: tlsConfig, TrustsLoopback: authorityPath == "" && !skipsVerification,
			})
		}
		session.client = admin.NewClient(session.endpoints)
		err = run(command.Context(), session)
		if sqlclient.GetErrorNumber(err) == sqlerror.AccessDenied && password != strings.TrimSpace(password) {
			return fmt.Errorf("the password begins or ends with white space, which counts as a part of it: %w", err)
		}
		return err
	}
	return command
}

// printResult prints result as JSON or, without --json, through printText.
func printResult[Result any](session *remote, result Result, printText func(io.Writer, Result)) error {
	if !session.printsJSON {
		printText(session.output, result)
		return nil
	}
	encoder := json.NewEncoder(session.output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(result)
}

// callAndPrint calls operation on the leader and prints its response.
func callAndPrint[Request, Response any](ctx context.Context, session *remote, operation admin.Operation[Request, Response],
	request Request, printText func(io.Writer, Response),
) error {
	response, err := operation.Call(ctx, session.client, request)
	if err != nil {
		return err
	}
	return printResult(session, response, printText)
}

func loadClientTLSConfig(authorityPath string, skipsVerification bool) (*tls.Config, error) {
	if authorityPath == "" {
		return &tls.Config{InsecureSkipVerify: skipsVerification}, nil
	}
	authorities, err := secret.ReadAuthorities(authorityPath)
	if err != nil {
		return nil, fmt.Errorf("--tls-ca: %w", err)
	}
	return &tls.Config{RootCAs: authorities}, nil
}
