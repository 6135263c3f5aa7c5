package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"rowlock/internal/flagvalue"
)

// variable returns the environment variable that stands in for a flag: ROWLOCK_LOCK_MEMORY for --lock-memory.
func variable(flag string) string {
	return "ROWLOCK_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// fromEnvironment sets those of the named flags that were not given.
func fromEnvironment(flags *pflag.FlagSet, names ...string) error {
	for _, name := range names {
		if value := os.Getenv(variable(name)); value != "" && !flags.Changed(name) {
			if err := flags.Set(name, value); err != nil {
				return fmt.Errorf("%s: %w", variable(name), err)
			}
		}
	}
	return nil
}

// configurable lets every flag of cmd come from the environment, or failing that from a file.
func configurable(cmd *cobra.Command) {
	flags := cmd.Flags()
	path := flags.String("config", "", "a YAML `file` of flags, such as \"lock-memory: 4GiB\". ROWLOCK_LOCK_MEMORY overrides it, and the flag both")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		var names []string
		flags.VisitAll(func(f *pflag.Flag) { names = append(names, f.Name) })
		if err := fromEnvironment(flags, names...); err != nil || *path == "" {
			return err
		}
		return fromFile(flags, *path)
	}
}

func fromFile(flags *pflag.FlagSet, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// Nodes keep each value as it was written, for the flag to read in its own way.
	var settings map[string]yaml.Node
	documents := yaml.NewDecoder(bytes.NewReader(text))
	if err := documents.Decode(&settings); err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: %w", path, err)
	}
	for err == nil {
		var more any
		if err = documents.Decode(&more); more != nil || err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("%s has more than one document: take out the --- between them", path)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		setting := settings[name]
		values := setting.Content
		if setting.Kind != yaml.SequenceNode {
			values = []*yaml.Node{&setting}
		}
		if flags.Lookup(name) == nil || name == "config" {
			return fmt.Errorf("%s:%d: there is no setting %q", path, setting.Line, name)
		} else if flags.Changed(name) {
			continue
		}
		for _, v := range values {
			if v.ShortTag() == "!!null" {
				v.Value = "" // null and ~ mean what nothing after the colon does
			}
			if v.Kind != yaml.ScalarNode || len(values) > 1 && !flagvalue.IsList(flags.Lookup(name)) {
				return fmt.Errorf("%s:%d: %s takes a plain value", path, v.Line, name)
			} else if err := flags.Set(name, v.Value); err != nil {
				return fmt.Errorf("%s:%d: %w", path, v.Line, err)
			}
		}
	}
	return nil
}
