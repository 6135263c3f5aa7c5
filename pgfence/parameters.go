package pgfence

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"rowlock"
)

// needArguments fails the whole batch if set names a parameter beyond args. Those numbers are this package's, for the ids and the fences.
func needArguments(batch *pgx.Batch, set string, args []any) {
	if n := highestParameter(set); n > len(args) {
		batch.Queue("", lateQuery(func(*pgx.Conn) (string, []any, error) {
			return "", nil, fmt.Errorf("%w: %q has no argument for $%d", rowlock.ErrInvalid, set, n)
		}))
	}
}

const letters = `A-Za-z_[:^ascii:]`

// token matches the parts of SQL in which a dollar sign can stand.
var token = regexp.MustCompile(strings.Join([]string{
	`(?s)[eE]'(?:[^'\\]|\\.|'')*'`, `'[^']*'`, `"[^"]*"`, `--[^\r\n]*`, `/\*`, `\$\d+`,
	`\$[\d` + letters + `]*\$`, `[` + letters + `][\d$` + letters + `]*`,
}, "|"))

func highestParameter(sql string) (highest int) {
	for at := token.FindStringIndex(sql); at != nil; at = token.FindStringIndex(sql) {
		found := sql[at[0]:at[1]]
		sql = sql[at[1]:]
		switch {
		case found == "/*":
			sql = afterComment(sql)
		case found[0] == '$' && strings.HasSuffix(found, "$"):
			_, sql, _ = strings.Cut(sql, found)
		case found[0] == '$':
			n, _ := strconv.Atoi(found[1:]) // the largest int if it overflows
			highest = max(highest, n)
		}
	}
	return highest
}

// afterComment skips the rest of a comment, in which others may nest.
func afterComment(sql string) string {
	for depth := 1; depth > 0 && sql != ""; {
		switch {
		case strings.HasPrefix(sql, "/*"):
			depth, sql = depth+1, sql[2:]
		case strings.HasPrefix(sql, "*/"):
			depth, sql = depth-1, sql[2:]
		default:
			sql = sql[1:]
		}
	}
	return sql
}
