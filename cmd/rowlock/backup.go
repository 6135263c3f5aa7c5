package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"rowlock/internal/cluster/record"
	"rowlock/internal/folder"
)

func init() {
	cmd := &cobra.Command{
		Use:   "backup --addr ADDR [FILE]",
		Short: "Save the table settings and the highest epoch",
		Long:  "Save what a new cluster needs to take this one's place, to FILE or the standard output. Locks are not part of it.",
		Args:  cobra.MaximumNArgs(1),
	}
	adminCommand(cmd, 10*time.Second, func(ctx context.Context, t target, args []string) error {
		b, err := t.Backup(ctx, t.addr)
		if err != nil {
			return err
		} else if len(args) == 0 {
			return printBackup(cmd, b)
		}
		if err := folder.WriteChecked(args[0], b); err != nil {
			return err
		} else if t.json {
			return printBackup(cmd, b)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "saved %d table settings and epoch %d in %s\n", len(b.Tables), b.Epoch, args[0])
		return err
	})
}

// printBackup includes the checksum, since the output may be saved and restored.
func printBackup(cmd *cobra.Command, b record.Backup) error {
	data, err := folder.MarshalChecked(b)
	if err == nil {
		_, err = cmd.OutOrStdout().Write(data)
	}
	return err
}
