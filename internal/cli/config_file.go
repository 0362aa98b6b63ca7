package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/spf13/cobra"
)

// applyConfigFile sets the flags of command that the command line left alone. One file can serve
// several commands, so only a key that no command knows is an error.
func applyConfigFile(command *cobra.Command, path string) error {
	if path == "" {
		return nil
	}
	var settings map[string]any
	if _, err := toml.DecodeFile(path, &settings); err != nil {
		return fmt.Errorf("read configuration file %s: %w", path, err)
	}
	for name, value := range settings {
		if !isKnownFlag(command.Root(), name) {
			return fmt.Errorf("configuration file %s: %q is not a flag of any command", path, name)
		}
		if flag := command.Flags().Lookup(name); flag == nil || flag.Changed {
			continue
		}
		if err := command.Flags().Set(name, formatSetting(value)); err != nil {
			return fmt.Errorf("configuration file %s: %w", path, err)
		}
	}
	return nil
}

func isKnownFlag(command *cobra.Command, name string) bool {
	return command.Flags().Lookup(name) != nil ||
		slices.ContainsFunc(command.Commands(), func(child *cobra.Command) bool { return isKnownFlag(child, name) })
}

func formatSetting(value any) string {
	list, isList := value.([]any)
	if !isList {
		return fmt.Sprint(value)
	}
	elements := make([]string, len(list))
	for index, element := range list {
		elements[index] = fmt.Sprint(element)
	}
	return strings.Join(elements, ",")
}
