package pgfence

import (
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const hiddenColumns = 2

// userColumns hides the last columns of a result, which are this package's, from the caller's scan.
type userColumns struct{ pgx.Rows }

func (r userColumns) FieldDescriptions() []pgconn.FieldDescription {
	return shown(r.Rows.FieldDescriptions())
}

func (r userColumns) RawValues() [][]byte { return shown(r.Rows.RawValues()) }

func (r userColumns) Values() ([]any, error) {
	values, err := r.Rows.Values()
	return shown(values), err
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
	return r.Rows.Scan(append(slices.Clip(targets), make([]any, hiddenColumns)...)...)
}

func (r userColumns) scanHidden(targets ...any) error {
	first := len(r.FieldDescriptions())
	return pgx.ScanRow(r.TypeMap(), r.Rows.FieldDescriptions()[first:], r.Rows.RawValues()[first:], targets...)
}

func shown[T any](columns []T) []T { return columns[:max(len(columns)-hiddenColumns, 0)] }
