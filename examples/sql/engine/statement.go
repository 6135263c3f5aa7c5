package engine

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"rowlock"
)

// A lockClause says how a statement locks the rows that it reads. It takes no locks if the mode is 0.
type lockClause struct {
	mode   rowlock.Mode
	policy policy
}

// A policy says what to do about a row that another has locked.
type policy int

const (
	wait policy = iota
	noWait
	skipLocked
)

var lockClauses = map[string]lockClause{
	"for update":             {rowlock.Exclusive, wait},
	"for update nowait":      {rowlock.Exclusive, noWait},
	"for update skip locked": {rowlock.Exclusive, skipLocked},
	"for share":              {rowlock.Shared, wait},
	"for share nowait":       {rowlock.Shared, noWait},
	"for share skip locked":  {rowlock.Shared, skipLocked},
	"lock in share mode":     {rowlock.Shared, wait},
}

// A statement is the first of a query. Its lock clause is cut from its text, since go-mysql-server would ignore or refuse that.
type statement struct {
	text, rest string
	clause     lockClause
}

// whole is for a query that must be one statement. If it has more, go-mysql-server refuses it.
func (st statement) whole() string { return strings.TrimSuffix(st.text+";"+st.rest, ";") }

func readStatement(query string) (st statement, _ error) {
	var err error
	if st.text, st.rest, err = sqlparser.SplitStatement(query); err != nil {
		return statement{text: query}, nil // go-mysql-server has a better message
	}
	st.rest = strings.TrimSpace(st.rest)
	tokens := sqlparser.NewStringTokenizer(st.text)
	var clause []string
	var start, previous, previousStart int
	for {
		at := max(tokens.Position-1, 0) // it has read one character ahead
		token, word := tokens.Scan()
		switch {
		case token == sqlparser.COMMENT:
			continue
		case previous == 0 && (token == sqlparser.PREPARE || token == sqlparser.LOCK): // go-mysql-server would take no locks for them
			return st, unsupported("the statements PREPARE and LOCK TABLES")
		case token == 0 || token == sqlparser.LEX_ERROR:
			return st.withClause(start, clause)
		case clause != nil:
			clause = append(clause, string(word))
		case previous == sqlparser.FOR && (token == sqlparser.UPDATE || token == sqlparser.SHARE):
			start, clause = previousStart, []string{"for", string(word)}
		case previous == sqlparser.LOCK && token == sqlparser.IN:
			start, clause = previousStart, []string{"lock", "in"}
		}
		previous, previousStart = token, at
	}
}

func (st statement) withClause(start int, words []string) (_ statement, err error) {
	if words == nil {
		return st, nil
	}
	clause, ok := lockClauses[strings.ToLower(strings.Join(words, " "))]
	if !ok {
		return st, unsupported("a lock clause with OF, or before the end of its statement")
	}
	st.text, st.clause = st.text[:start], clause
	return st, nil
}
