package engine

import (
	"context"
	"errors"

	"github.com/dolthub/vitess/go/mysql"

	"rowlock"
	"rowsql/locking"
	"rowsql/store"
)

// mysqlError gives an error of package locking the number that MySQL's clients know. Its message still says who was in the way.
func mysqlError(err error) error {
	number, state := 1105, "HY000"
	switch {
	case err == nil:
		return nil
	case locking.MustRetry(err):
		number, state = 1213, "40001" // the only one which says that the whole transaction has been rolled back
	case errors.Is(err, rowlock.ErrTimeout):
		number = 1205
	case errors.Is(err, rowlock.ErrConflict):
		number = 3572
	case errors.Is(err, rowlock.ErrLimit):
		number = 1206
	case errors.Is(err, context.Canceled):
		number, state = 1317, "70100"
	case errors.Is(err, store.ErrUnknown):
		number = 1180
	}
	return mysql.NewSQLError(number, state, "%v", err)
}

// go-mysql-server's own error for this has no number.
func noSavepoint(name string) error {
	return mysql.NewSQLError(1305, "42000", "SAVEPOINT %s does not exist", name)
}

func unsupported(what string) error {
	return mysql.NewSQLError(1235, "42000", "this example does not support %s", what)
}
