package main

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

func TestNoUpdateIsLost(t *testing.T) {
	a, b, _ := setUp(t, threeRows)
	a.want("begin; update t set v=v+1 where id=1", "")
	ends := b.waits("/* by the index */ update t set v=v+1 where u='A'")
	a.want("commit", "")
	ends("")
	a.want("select v from t where id=1", "2")
}

func TestLockClauses(t *testing.T) {
	a, b, c := setUp(t, threeRows)
	a.want("begin; select id from t where id=1 FOR  SHARE -- a comment", "1")
	b.want("begin; select id from t where id=1 lock in share mode", "1")
	c.want("select id from t where id=1 for update nowait", "E3572")
	c.want("select id from t order by id limit 1 for update skip locked", "2")
	c.want("select ' for update nowait' from t where id=1", " for update nowait")
	c.want("select id from (select id from t for update) x", "E1235")
	c.want("set autocommit=0; update t set v=7 where id=3; set innodb_lock_wait_timeout=1; delete from t", "E1205")
	c.want("select id from t for update skip locked", "2,3")
	c.want("commit; select v from t", "0,0,7")
}

func TestRecheckUnlocksWhatNoLongerMatches(t *testing.T) {
	a, b, c := setUp(t, threeRows)
	a.want("begin; update t set v=1 where id=2", "")
	ends := b.waits("begin; update t set v=v+10 where v=0")
	a.want("commit", "")
	ends("")
	c.want("select id from t for update skip locked", "2")
	b.want("commit; select v from t", "10,1,10")
}

func TestSavepointsAndFailedStatementsFreeTheirLocks(t *testing.T) {
	a, b, _ := setUp(t, threeRows)
	a.want("begin; select v from t where id=1 for share; savepoint s; update t set v=5 where id<3; rollback to s", "")
	b.want("select id from t where id=1 for share nowait", "1")
	b.want("select id from t for update skip locked", "2,3")
	a.want("insert into t values (4,0,'d'),(5,0,'B')", "E1062")
	b.want("insert into t values (4,4,'d')", "")
	a.want("release savepoint s; rollback to s", "E1305")
	a.want("release savepoint s", "E1305")
	a.want("commit; select v from t", "0,0,0,4")
}

func TestUniqueIndex(t *testing.T) {
	a, b, _ := setUp(t, threeRows)
	a.want("begin; insert into t values (10,0,'zoë')", "")
	ends := b.waits("insert into t values (20,0,'ZOE')")
	a.want("commit", "")
	ends("E1062")
	a.want("begin; delete from t where id=1", "")
	ends = b.waits("insert into t values (30,0,'a')")
	a.want("commit", "")
	ends("")
	b.want("insert into t values (31,0,'a') on duplicate key update v=v+9; select id, v from t where u='a'", "30 9")
	b.want("replace into t values (2,5,'c'); insert ignore into t values (4,0,'c'),(5,0,null),(6,0,null); select id from t", "2,5,6,10,30")
}

// No transaction commits before both statements have returned. After a pause the deadlock ends by a yield, and both may make one.
func TestDeadlockIsReportedAtOnce(t *testing.T) {
	for _, pause := range []string{"0", "0.3"} {
		a, b, _ := setUp(t, threeRows)
		a.want("set innodb_lock_wait_timeout=100000; begin; update t set v=1 where id in (1,3)", "")
		b.want("set innodb_lock_wait_timeout=100000; begin; update t set v=2 where id=2; select sleep("+pause+")", "0")
		other := make(chan string)
		go func() { other <- a.do("update t set v=1 where id=2") }()
		results := b.do("update t set v=2 where id=1") + "/" + <-other
		a.want("commit", "")
		b.want("commit; select v from t", map[string]string{"E1213/": "1,1,1", "/E1213": "2,2,0", "E1213/E1213": "0,0,0"}[results])
	}
}

// b holds a row that c wants, and is stuck behind a. So it yields, and then waits for a, holding nothing, until it gives up.
func TestYieldSparesBystandersAndTheNextStatement(t *testing.T) {
	a, b, c := setUp(t, threeRows)
	a.want("begin; update t set v=1 where id=1", "")
	id := b.do("begin; update t set v=2 where id=2; select connection_id()")
	ends := b.waits("update t set v=2 where id=1")
	c.want("update t set v=3 where id=2", "")
	shared.connect(t, 1).want("kill query "+id, "")
	ends("E1213")
	b.want("update t set v=2 where id=3; select v from t", "0,3,2")
}

func TestPausedFrontEndCannotCommit(t *testing.T) {
	a, b, _ := setUp(t, threeRows)
	a.want("begin; select v from t where id=1 for share; update t set v=1 where id=2", "")
	syscall.Kill(shared.pid("front0"), syscall.SIGSTOP)
	overtaking := b.do("update t set v=2 where id=1")
	syscall.Kill(shared.pid("front0"), syscall.SIGCONT)
	a.want("commit", "E1213")
	a.want("select v from t", overtaking+"2,0,0")
}

func TestQueueGivesEachRowToOneWorker(t *testing.T) {
	a, _, _ := setUp(t, manyRows(1000))
	var workers sync.WaitGroup
	for i := range 6 {
		c := shared.connect(t, i)
		workers.Go(func() {
			for {
				ids := c.do("begin; select id from t where v=0 order by id limit 5 for update skip locked")
				if ids == "" || c.do("update t set v=v+1 where id in ("+ids+"); commit") != "" {
					return
				}
			}
		})
	}
	workers.Wait()
	a.want("select count(*) from t where v=1", "1000")
}

func TestWriterOfAnOldDefinitionMustRetry(t *testing.T) {
	a, b, _ := setUp(t, threeRows)
	a.want("begin; insert into t values (4,4,'d')", "")
	b.want("create unique index v on t(v)", "E1062")
	b.want("create index v on t(v)", "")
	a.want("commit", "E1213")
	a.want("insert into t values (4,4,'d'); select id from t where v=4", "4")
}

// The same queries go to a table with composite keys, and to one whose key is of no use, in a transaction that has changed both.
func TestIndexesFindWhatAFullScanDoes(t *testing.T) {
	const columns = "(id int, a int not null, b varchar(9) collate utf8mb4_0900_ai_ci not null, c tinyint, "
	c, _, _ := setUp(t, "drop table if exists plain; create table plain "+columns+"primary key (id)); create table t "+columns+"primary key (a,b,id), key (c,b))")
	dice := rand.New(rand.NewPCG(1, 2))
	number := func() int { return dice.IntN(9) - 4 }
	text := func() string { return []string{"''", "'a'", "'A'", "'ab'", "'b'", "'é'", "'a\\0'"}[dice.IntN(7)] }
	condition := func() string {
		op := []string{"=", "=", "<", "<=", ">", ">=", "!="}[dice.IntN(7)]
		return []string{fmt.Sprint("a", op, number()), "b" + op + text(), fmt.Sprint("c", op, number()), "c is null", "c<300"}[dice.IntN(5)]
	}
	both := func(statement string) {
		t.Helper()
		c.want(strings.ReplaceAll(statement, "@", "t"), strings.Join(must(c.rows(strings.ReplaceAll(statement, "@", "plain"))), ","))
	}
	var rows []string
	for id := range 2500 {
		rows = append(rows, fmt.Sprintf("(%d,%d,%s,nullif(%d,1))", id, number(), text(), number()))
	}
	both("insert into @ values " + strings.Join(rows, ","))
	c.want("begin", "")
	for i := range 60 {
		where := " where " + condition() + []string{" and ", " and ", " or "}[dice.IntN(3)] + condition()
		if i%10 == 9 {
			both(fmt.Sprintf("update @ set a=-a, c=%d", number()) + where + " and id%3=0")
		}
		both("select count(*), coalesce(sum(id*a),0) from @" + where + []string{"", " for update"}[i%2])
		both("select a from @" + where + " order by a" + []string{"", " desc"}[i/2%2] + " limit 700")
	}
}

func TestBoundsNeedNotFitTheirColumns(t *testing.T) {
	c, _, _ := setUp(t, "create table t (day date primary key, s varchar(2), key (s)); insert into t values ('2020-02-03','ab')")
	for _, where := range []string{"day<'2020-02-03 12:00'", "day='2020-02-03'", "s<'abc'", "s>'aaa'"} {
		c.want("select s from t where "+where+" for update", "ab")
	}
	c.want("select s from t where s='abc' for update", "")
}

func TestLimitFailsOnlyTheStatement(t *testing.T) {
	a, b, _ := setUp(t, threeRows)
	table := regexp.MustCompile(`(?m)^(\d+) +"?t\.PRIMARY`).FindStringSubmatch(shared.command(t, "table"))[1]
	shared.command(t, "table", table, "--budget", "1")
	for a.do("select id from t for share") != "E1206" { // until its owner has heard of that
		time.Sleep(10 * time.Millisecond)
	}
	b.want("begin; update t set v=1 where id=2", "")
	a.want("begin; update t set v=1 where id=1; select id from t for update skip locked", "E1206")
	b.want("commit", "")
	a.want("commit; select v from t", "1,1,0")
}

// The rest surprised a user while tables had a budget of 10,000, and keys at most 1 KiB.

func TestSurpriseShareOfManyRows(t *testing.T) {
	a, _, _ := setUp(t, manyRows(11_000))
	a.want("select count(v) from t where id<10001 for share", "10001")
}

func TestSurpriseBulkInsertBlocksOtherInserts(t *testing.T) {
	a, b, _ := setUp(t, manyRows(11_000))
	a.want("begin; insert into t select id+100000, 0, concat(u,'x') from t where id<10001", "")
	b.want("set innodb_lock_wait_timeout=10; insert into t values (900000,0,'8-unrelated')", "")
}

func TestSurpriseTwoDisjointPurgesDeadlock(t *testing.T) {
	a, b, _ := setUp(t, manyRows(27_000))
	a.want("begin; delete from t where id<6000", "")
	b.want("begin; delete from t where id between 15000 and 20999", "")
	a.want("set innodb_lock_wait_timeout=10; delete from t where id between 6000 and 11999", "")
	b.want("delete from t where id between 21000 and 26999; commit", "")
	a.want("commit; select count(*) from t", "3000")
}

func TestSurpriseFailedStatementKeepsItsRange(t *testing.T) {
	a, b, _ := setUp(t, manyRows(20_000))
	a.want("begin; savepoint s; update t set v=1 where id<20000; rollback to s", "")
	b.want("select id from t where id=5 for update nowait", "5")
}

func TestSurpriseSparseUpdateDeadlocksWithTransfer(t *testing.T) {
	a, b, _ := setUp(t, manyRows(30_000))
	b.want("begin; update t set v=1 where id=25001", "")
	a.want("set innodb_lock_wait_timeout=10; begin; update t set v=1 where id%2=0", "")
	b.want("update t set v=1 where id=1; commit", "")
	a.want("commit; select count(*) from t where v=1", "15002")
}

func TestSurpriseSkipLockedSkipsFreeRows(t *testing.T) {
	a, b, _ := setUp(t, manyRows(12_000))
	b.want("begin; update t set v=1 where id=1", "")
	a.want("select count(v) from t for update skip locked", "11999")
}

func TestSurpriseLongKeysThatDiffer(t *testing.T) {
	a, b, _ := setUp(t, threeRows)
	long := strings.Repeat("😀", 767)
	a.want("begin; insert into t values (10,0,'"+long+"1')", "")
	b.want("set innodb_lock_wait_timeout=10; insert into t values (11,0,'"+long+"2')", "")
}
