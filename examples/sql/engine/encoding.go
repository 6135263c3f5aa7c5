package engine

import (
	"fmt"
	"reflect"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"rsc.io/ordered"
)

// Package ordered encodes a list of values so that the order of the bytes is that of the list. So a composite key
// is its columns one after another, and all the keys that begin with some columns lie between those and those with afterAll.
var (
	beforeAll = ordered.Rev(ordered.Inf)
	null      = string(ordered.Encode(beforeAll))
	afterAll  = string(ordered.Encode(ordered.Inf))
)

func mayBeInKey(t sql.Type) bool { return types.IsInteger(t) || types.IsText(t) || types.IsTime(t) }

func mayBeInRow(t sql.Type) bool { return mayBeInKey(t) || types.IsFloat(t) || types.IsDecimal(t) }

// encodeKey returns one column of a key. Values that SQL finds equal must have the same bytes, or they would be different locks.
func encodeKey(ctx *sql.Context, column sql.Type, v any) (string, error) {
	if v == nil {
		return null, nil
	}
	// The value may come from a query, and need not fit the column. So it is converted to the widest type of its kind.
	var widest sql.Type = types.Int64
	switch {
	case types.IsBinaryType(column):
		widest = types.LongBlob
	case types.IsText(column):
		widest = types.LongText
	case types.IsTime(column):
		widest = types.DatetimeMaxPrecision
	case reflect.ValueOf(v).CanUint():
		widest = types.Uint64
	}
	v, _, err := widest.Convert(ctx, v)
	if err != nil {
		return "", err
	}
	text, isText := v.(string)
	if !isText {
		return string(ordered.Encode(plain(v))), nil
	}
	// Text is the weights of its characters in the column's collation, where 'A' may be 'a'.
	key, weigh := ordered.Encode(0), column.(sql.StringType).Collation().Sorter()
	for _, r := range text {
		key = ordered.Append(key, weigh(r))
	}
	return string(ordered.Append(key, beforeAll)), nil
}

// plain returns a value that package ordered can encode.
func plain(v any) any {
	switch v := v.(type) {
	case nil:
		return ordered.Inf
	case time.Time:
		return v.UnixMicro()
	case fmt.Stringer: // a decimal
		return v.String()
	}
	return v
}

func encodeRow(row sql.Row) string {
	var encoded []byte
	for _, v := range row {
		encoded = ordered.Append(encoded, plain(v))
	}
	return string(encoded)
}

func decodeRow(ctx *sql.Context, schema sql.Schema, encoded string) (sql.Row, error) {
	row, err := ordered.DecodeAny([]byte(encoded))
	for i := 0; i < len(row) && err == nil; i++ {
		if micros, ok := row[i].(int64); ok && types.IsTime(schema[i].Type) {
			row[i] = time.UnixMicro(micros).UTC()
		} else if row[i] == any(ordered.Inf) {
			row[i] = nil
		} else {
			row[i], _, err = schema[i].Type.Convert(ctx, row[i])
		}
	}
	return row, err
}
