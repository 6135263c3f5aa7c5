package main

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"rowlock/internal/folder"
	"rowlock/internal/net/certs"
)

func init() {
	var ca certs.Authority
	cmd := &cobra.Command{
		Use:   "certs",
		Short: "Make a CA, and certificates for nodes, admins and clients",
		Long: `Make a CA in --dir, and beside it one folder for each holder, to copy to its machine and name with --certs.
A client takes locks. An admin also sees and kills anyone's, and runs the cluster. A node can do anything.
Issuing a name again renews it. Running nodes and clients take up changed files by themselves.`,
		Example: `  rowlock certs ca
  rowlock certs node n1 --host 10.0.0.1
  rowlock certs admin alice
  rowlock certs client ledger`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },

		PersistentPostRun: func(cmd *cobra.Command, _ []string) { warnIfExposed(cmd, ca.Dir) },
	}
	cmd.PersistentFlags().StringVar(&ca.Dir, "dir", "pki", "the CA's folder, whose ca.key should stay off the nodes")
	cmd.AddCommand(caCommand(&ca), issueCommand(&ca, certs.Node), issueCommand(&ca, certs.Admin), issueCommand(&ca, certs.Client))
	root.AddCommand(cmd)
}

func warnIfExposed(cmd *cobra.Command, dir string) {
	if err := certs.Exposed(dir); err != nil {
		cmd.PrintErrln("warning:", err)
	}
}

func caCommand(ca *certs.Authority) *cobra.Command {
	cmd := &cobra.Command{Use: "ca", Short: "Make the CA, or change it for a new one", Args: cobra.NoArgs}
	next := cmd.Flags().Bool("next", false, "make a new CA, which signs from now on; ca.crt trusts both")
	retire := cmd.Flags().Bool("retire", false, "leave only the latest CA in ca.crt")
	cmd.MarkFlagsMutuallyExclusive("next", "retire")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		release, err := folder.Claim(ca.Dir) // two at once could leave the key of one beside the certificate of the other
		if err != nil {
			return err
		}
		defer release()
		switch {
		case *retire:
			err = ca.Retire()
		case ca.Exists() && !*next:
			err = fmt.Errorf("%s holds a CA already: --next makes its successor", ca.Dir)
		default:
			err = ca.Create()
		}
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "wrote", filepath.Join(ca.Dir, certs.BundleFile))
		}
		return err
	}
	return cmd
}

func issueCommand(ca *certs.Authority, role certs.Role) *cobra.Command {
	cmd := &cobra.Command{Use: role.String() + " NAME", Short: "Issue a certificate with the role " + role.String(), Args: cobra.ExactArgs(1)}
	out := cmd.Flags().String("out", "", "the `folder` to write (default: NAME in the CA's)")
	life := cmd.Flags().Duration("valid-for", 365*24*time.Hour, "how long it lasts")
	var hosts []string
	if role == certs.Node {
		cmd.Flags().StringSliceVar(&hosts, "host", nil, "every name and IP address by which the node is reached")
		cmd.MarkFlagRequired("host")
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id := certs.Identity{Role: role, Name: args[0]}
		if *life <= 0 {
			return errors.New("--valid-for must be above 0")
		} else if role == certs.Node && len(hosts) == 0 {
			return errors.New("--host names no host")
		} else if !filepath.IsLocal(id.Name) || filepath.Base(id.Name) != id.Name || id.Name == "." {
			return fmt.Errorf("%q cannot be the name of a folder", id.Name)
		}
		dir := cmp.Or(*out, filepath.Join(ca.Dir, id.Name))
		if err := ca.Issue(dir, id, *life, hosts...); err != nil {
			return err
		}
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "wrote %s: %s, until %s\n", dir, id, time.Now().Add(*life).UTC().Format(time.DateTime))
		return err
	}
	return cmd
}
