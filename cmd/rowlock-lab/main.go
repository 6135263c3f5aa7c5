// Command rowlock-lab tests rowlock and compares it with its peers. Only developers need it.
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"rowlock/internal/flagvalue"
)

// Each command lives in a file of its own, whose init adds it to root.
var root = &cobra.Command{
	Use:           "rowlock-lab",
	Short:         "Test rowlock in a simulator and under real faults, and compare it with its peers",
	SilenceErrors: true,
	SilenceUsage:  true,
}

var self, _ = os.Executable() // if it is unknown, running it fails

func main() {
	flagvalue.IgnorePadding(root)
	// The first signal ends the command's context; a second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "rowlock-lab:", err)
		os.Exit(1)
	}
}

func rowlockFlag(cmd *cobra.Command) {
	cmd.Flags().String("rowlock", "", "the `binary` that the nodes run (default: the rowlock beside this program, or else one built from this source tree)")
}

// findRowlock returns the binary that rowlockFlag describes. remove deletes it, if it had to be built.
func findRowlock(cmd *cobra.Command) (path string, remove func(), err error) {
	path = cmd.Flag("rowlock").Value.String()
	if path != "" {
		return path, func() {}, nil
	}
	if path, err = exec.LookPath(filepath.Join(filepath.Dir(self), "rowlock")); err == nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "the nodes run", path)
		return path, func() {}, nil
	}
	path = filepath.Join(os.TempDir(), fmt.Sprint("rowlock-", os.Getpid()))
	if out, err := exec.CommandContext(cmd.Context(), "go", "build", "-o", path, "rowlock/cmd/rowlock").CombinedOutput(); err != nil {
		return "", nil, fmt.Errorf("building rowlock (or give --rowlock): %w: %s", err, out)
	}
	return path, func() { os.Remove(path) }, nil
}
