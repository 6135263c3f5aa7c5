package shell

import (
	"context"
	"errors"
	"fmt"
)

func (s *shell) prepare(ctx context.Context, name string) error {
	if s.txn == nil {
		return errors.New("there is no transaction")
	}
	err := s.txn.Prepare(ctx, name)
	if err == nil {
		fmt.Fprintf(s.out, "prepared %v as %q\n", s.txn.ID(), name)
	}
	return err
}

func (s *shell) attach(ctx context.Context, name string) error {
	if s.txn != nil {
		return errors.New("a transaction is open: release it first")
	}
	txn, err := s.client.Attach(ctx, name)
	if err == nil {
		s.txn, s.latest, s.savepoints = txn, txn, nil
		fmt.Fprintln(s.out, "attached", txn.ID())
	}
	return err
}
