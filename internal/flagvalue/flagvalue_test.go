package flagvalue

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestAValueIsReadAsItWasMeantOrRefused(t *testing.T) {
	const refused = "refused"
	for _, c := range []struct{ flag, text, want string }{
		{"fence", "0", "0"},
		{"fence", "000", "0"},
		{"fence", "100", "100"},
		{"fence", "0020", "20"},
		{"fence", "0089", "89"},
		{"fence", "-020", "-20"},
		{"fence", "000_020", "20"},
		{"fence", "0x10", "16"},
		{"epochs", "010", "10"},
		{"rows", "010, 020,100", "[10,20,100]"},
		{"hosts", " a, b ,c", "[a,b,c]"},
		{"hosts", "007,rack 1", "[007,rack 1]"},
		{"memory", "1.5GiB", "1.5 GiB"},
		{"memory", "1,048,576", "1.0 MiB"},
		{"memory", "1,5GiB", refused},
		{"memory", "1,250GiB", refused},
	} {
		root, cmd := &cobra.Command{}, &cobra.Command{}
		root.AddCommand(cmd)
		f := cmd.Flags()
		f.Int64("fence", 1, "")
		f.Uint32("epochs", 0, "")
		f.Int64Slice("rows", nil, "")
		f.StringSlice("hosts", nil, "")
		f.Var(new(Size), "memory", "")
		IgnorePadding(root)
		got := refused
		if f.Set(c.flag, c.text) == nil {
			got = f.Lookup(c.flag).Value.String()
		}
		if got != c.want {
			t.Errorf("--%s %q: got %s, want %s", c.flag, c.text, got, c.want)
		}
		if help := f.FlagUsages(); strings.Contains(help, "[]") {
			t.Fatalf("the help shows an empty default:\n%s", help)
		}
	}
}
