// Package flagvalue reads numbers, sizes and lists on a command line as an operator means them.
package flagvalue

import (
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	integerType  = regexp.MustCompile(`^u?int\d*(Slice)?$`)
	leadingZeros = regexp.MustCompile(`(^|[,+-])0[0_]*(\d)`)
	paddedComma  = regexp.MustCompile(`\s*,\s*`)
)

// IgnorePadding makes leading zeros mean nothing in the integer flags of cmd and the commands below it, and likewise spaces around a list's items.
// pflag would read a fence from a padded column as octal, and make the space after a comma part of a host's name.
func IgnorePadding(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if integerType.MatchString(f.Value.Type()) {
			f.Value = decimal{f.Value}
		}
		if IsList(f) {
			f.Value, f.DefValue = list{f.Value}, strings.Trim(f.DefValue, "[]") // the help hides "[]" only for pflag's own types
		}
	})
	for _, below := range cmd.Commands() {
		IgnorePadding(below)
	}
}

// IsList reports whether f takes several values. After IgnorePadding its value is no pflag.SliceValue.
func IsList(f *pflag.Flag) bool { return strings.HasSuffix(f.Value.Type(), "Slice") }

type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	return d.Value.Set(leadingZeros.ReplaceAllString(text, "$1$2"))
}

type list struct{ pflag.Value }

func (l list) Set(text string) error {
	return l.Value.Set(paddedComma.ReplaceAllString(strings.TrimSpace(text), ","))
}
