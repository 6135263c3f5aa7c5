package pgfence

import (
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// userColumns hides the last column of a result, which is this package's, from the caller's scan.
type userColumns struct{ pgx.Rows }

func (r userColumns) FieldDescriptions() []pgconn.FieldDescription {
	return withoutLast(r.Rows.FieldDescriptions())
}

func (r userColumns) RawValues() [][]byte { return withoutLast(r.Rows.RawValues()) }

func (r userColumns) Values() ([]any, error) {
	values, err := r.Rows.Values()
	return withoutLast(values), err
}

func (r userColumns) Scan(targets ...any) error {
	if len(targets) == 1 {
		if scanner, ok := targets[0].(pgx.RowScanner); ok {
			return scanner.ScanRow(r)
		}
	}
	if len(targets) != len(r.FieldDescriptions()) { // for an error that counts only the caller's columns
		return pgx.ScanRow(r.TypeMap(), r.FieldDescriptions(), r.RawValues(), targets...)
	}
	return r.Rows.Scan(append(slices.Clip(targets), nil)...)
}

// hidden returns the last column, which is a text.
func (r userColumns) hidden() string {
	values := r.Rows.RawValues()
	return string(values[len(values)-1])
}

func withoutLast[T any](s []T) []T { return s[:max(len(s)-1, 0)] }
