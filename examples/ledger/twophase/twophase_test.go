package twophase

import (
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestOnlyFailuresThatMayPassAreTransient(t *testing.T) {
	for name, test := range map[string]struct {
		err  error
		want bool
	}{
		"a serialization failure":      {&pgconn.PgError{Code: "40001"}, true},
		"a shutdown":                   {&pgconn.PgError{Code: "57P01"}, true},
		"a lock timeout":               {&pgconn.PgError{Code: "55P03"}, true},
		"PgBouncer without its server": {&pgconn.PgError{Code: "08P01"}, true},
		"a broken connection":          {io.ErrUnexpectedEOF, true},
		"a duplicate key":              {&pgconn.PgError{Code: "23505"}, false},
		"an unknown outcome":           {&pgconn.PgError{Code: "08007"}, false},
		"a caller that has given up":   {context.Canceled, false},
	} {
		if got := Transient(fmt.Errorf("in a payment: %w", test.err)); got != test.want {
			t.Errorf("%s is transient: %t", name, got)
		}
	}
}
