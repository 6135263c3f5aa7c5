package engine

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rowlock"
)

// go-mysql-server has no operator that locks rows, so the scans do that. The hints of a scan say what the plan above it
// will do with its rows. Without them the answer is the same, but the scan locks every row that it comes across.
type hints struct {
	filter  sql.Expression
	limit   int    // or 0
	orderBy string // the column that the limit goes by, if any
}

// along drops the limit unless a scan that is sorted by a column of an index meets the wanted rows first.
func (h hints) along(ix *index, sortedBy int) hints {
	inOrder := sortedBy != unsorted && sortedBy < len(ix.Columns) && strings.EqualFold(ix.column(sortedBy).Name, h.orderBy)
	if h.orderBy != "" && !inOrder {
		h.limit = 0
	}
	return h
}

// planWatcher is shown each node of a plan, from the top, before go-mysql-server builds it.
type planWatcher struct{}

func (planWatcher) Build(ctx *sql.Context, node sql.Node, outer sql.Row) (sql.RowIter, error) {
	s, ok := ctx.Session.(*session)
	if !ok {
		return nil, nil
	}
	switch n := node.(type) {
	case *plan.CreateTable:
		if len(n.Checks()) > 0 { // go-mysql-server would refuse them too, but keep the table
			return nil, unsupported("CHECK")
		}
	case *plan.Update:
		s.clause, s.rowByRow = lockClause{mode: rowlock.Exclusive}, n.Ignore
	case *plan.DeleteFrom:
		s.clause = lockClause{mode: rowlock.Exclusive}
	case *plan.InsertInto:
		s.rowByRow = n.Ignore || n.IsReplace || n.OnDupExprs.HasUpdates()
	case *plan.ResolvedTable, *plan.IndexedTableAccess:
		s.now, s.next = s.next, hints{}
	case *plan.Filter:
		if len(outer) == 0 && leadsToScan(ctx, n) {
			s.next.filter = n.Expression
		}
	case *plan.Limit:
		if len(outer) == 0 && !n.CalcFoundRows && leadsToScan(ctx, n.Child) {
			s.next.limit = limitOf(ctx, n.Limit)
		}
	case *plan.TopN:
		first := n.SortConditions[0]
		column, isColumn := first.Expr.(*expression.GetField)
		byOneColumn := isColumn && column.Table() != "" && len(n.SortConditions) == 1 && first.Order == sql.Ascending
		if len(outer) == 0 && !n.CalcFoundRows && byOneColumn && leadsToScan(ctx, n.Child) {
			s.next.limit, s.next.orderBy = limitOf(ctx, n.Limit), column.Name()
		}
	}
	return nil, nil
}

// leadsToScan reports whether node has just the rows of one scan, but for a filter that the scan can apply too.
func leadsToScan(ctx *sql.Context, node sql.Node) bool {
	switch n := node.(type) {
	case *plan.Project:
		return leadsToScan(ctx, n.Child)
	case *plan.Filter:
		return isScan(n.Child) && isRepeatable(ctx, n.Expression)
	}
	return isScan(node)
}

func isScan(node sql.Node) bool {
	switch n := node.(type) {
	case *plan.ResolvedTable, *plan.IndexedTableAccess:
		return true
	case *plan.TableAlias:
		return isScan(n.Child)
	}
	return false
}

func isRepeatable(ctx *sql.Context, filter sql.Expression) bool {
	repeatable := true
	sql.Inspect(ctx, filter, func(_ *sql.Context, e sql.Expression) bool {
		_, isSubquery := e.(*plan.Subquery)
		random, mayBeRandom := e.(sql.NonDeterministicExpression)
		repeatable = repeatable && !isSubquery && !(mayBeRandom && random.IsNonDeterministic())
		return repeatable
	})
	return repeatable
}

func limitOf(ctx *sql.Context, limit sql.Expression) int {
	v, err := limit.Eval(ctx, nil)
	if err == nil {
		v, _, err = types.Int32.Convert(ctx, v)
	}
	if n, ok := v.(int32); ok && err == nil {
		return int(n)
	}
	return 0
}
