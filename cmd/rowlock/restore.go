package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"rowlock/internal/cluster/record"
	"rowlock/internal/folder"
	"rowlock/internal/node"
)

func init() {
	var dir string
	var skip uint64
	var fence int64
	cmd := &cobra.Command{
		Use:   "restore FILE --dir DIR",
		Short: "Prepare a coordinator's folder from a backup, so that fences keep rising",
		Long: `Prepare the empty data folder of one coordinator of a new cluster (for "rowlock up", DIR/n0).
Stop every node of the old cluster first, and give the other new nodes empty folders. Then start them, and run "rowlock init".
If any node still has its data folder, "rowlock recover" needs no backup.

The new cluster starts past every epoch that the old one is likely to have reached since the backup.
To be certain, pass the largest fence in your storage as --above-fence. FILE is updated with the
epoch that was chosen, so that restoring it again goes further still.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var b record.Backup
			found, err := folder.Read(args[0], &b)
			if err != nil {
				return err
			} else if !found {
				return fmt.Errorf("there is no file %s", args[0])
			}
			if b, err = b.Skip(skip, fence); err != nil {
				return err
			}
			if err := folder.Write(args[0], b); err != nil {
				return fmt.Errorf("cannot note the new epoch in the backup: %w", err)
			}
			if err := node.Restore(dir, b); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "a cluster founded in %s will have %d shards, and epochs above %d\n", dir, b.Shards, b.Epoch)
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "that coordinator's data folder")
	cmd.Flags().Uint64Var(&skip, "skip-epochs", 10_000, "how many epochs a shard may have gone through since the backup")
	cmd.Flags().Int64Var(&fence, "above-fence", 0, "make every new fence larger than this one")
	cmd.MarkFlagRequired("dir")
	root.AddCommand(cmd)
}
