package main

import (
	"context"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

func TestTPCCStaysConsistentThroughFaults(t *testing.T) {
	s := must(start(t.Context(), config{dir: t.TempDir(), fronts: 3}))
	t.Cleanup(func() { s.stop() })
	tool := filepath.Join(t.TempDir(), "go-tpc")
	output(t, "go", "build", "-modfile=tools.mod", "-o", tool, "github.com/pingcap/go-tpc/cmd/go-tpc")
	tpcc := func(front int, args ...string) []string {
		return append([]string{"tpcc", "--warehouses", "1", "--port", strconv.Itoa(s.ports[front])}, args...)
	}
	output(t, tool, tpcc(0, "prepare", "--no-check", "--threads", "4")...)

	// underLoad keeps two terminals busy at each front end. go-tpc can end when it loses a connection.
	underLoad := func(meanwhile func()) {
		ctx, stop := context.WithCancel(t.Context())
		var terminals sync.WaitGroup
		defer terminals.Wait()
		defer stop()
		for front := range s.ports {
			terminals.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					exec.CommandContext(ctx, tool, tpcc(front, "run", "--threads", "2", "--ignore-error")...).Run()
				}
			})
		}
		meanwhile()
	}

	node := func(i int) func() int { return func() int { return must(s.nodes())[i].PID } }
	child := func(name string) func() int { return func() int { return s.pid(name) } }
	underLoad(func() {
		for _, fault := range []struct {
			pid   func() int
			pause bool
		}{{node(0), false}, {child("front1"), true}, {node(1), true}, {child("front2"), false}, {child("store"), false}, {node(2), false}} {
			awaitPayments(t, s, 50)
			for !strings.Contains(status(s), `"ready": true`) { // the cluster outlives one loss at a time
				time.Sleep(100 * time.Millisecond)
			}
			if pid := fault.pid(); fault.pause {
				syscall.Kill(pid, syscall.SIGSTOP)
				time.Sleep(2500 * time.Millisecond) // longer than any lease
				syscall.Kill(pid, syscall.SIGCONT)
			} else {
				syscall.Kill(pid, syscall.SIGKILL)
				time.Sleep(time.Second)
			}
		}
		awaitPayments(t, s, 50)
	})
	restart := func(unsafe bool) { // which also ends the transactions that were under way
		s.stop()
		s = must(start(t.Context(), config{dir: s.dir, fronts: 3, unsafe: unsafe}))
	}
	restart(true)
	if broken := brokenConditions(s.connect(t, 0)); broken != nil {
		t.Fatalf("with locks, these conditions are broken: %v", broken)
	}

	underLoad(func() { awaitPayments(t, s, 200) })
	restart(true)
	broken := brokenConditions(s.connect(t, 0))
	if t.Logf("without locks, these conditions are broken: %v", broken); broken == nil {
		t.Error("the check has found nothing, though no locks were taken")
	}
}

func status(s *service) string {
	out, _ := exec.Command(s.path("rowlock"), "status", "--json", "--addr", s.seeds).Output()
	return string(out)
}

// awaitPayments waits until about so many have been committed. They are of 2,500 on average.
func awaitPayments(t *testing.T, s *service, n int) {
	t.Helper()
	c, first := s.connect(t, 0), 0
	for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(50 * time.Millisecond) {
		now, err := strconv.Atoi(c.do("select cast(sum(d_ytd)/2500 as signed) from district"))
		if err == nil && first == 0 {
			first = now
		} else if err == nil && now >= first+n {
			return
		}
	}
	t.Fatal("TPC-C has stalled")
}

// conditions are those of TPC-C's clause 3.3.2 but the 11th, which holds only before the first delivery. The queries of each
// give a group and then an amount, and the amounts of every group must add up to 0. go-tpc's own joins take too long on this engine.
var conditions = map[string][]string{
	"1":  {"select 0, w_ytd from warehouse", "select 0, -d_ytd from district"},
	"2a": {"select d_id, d_next_o_id-1 from district", "select o_d_id, -max(o_id) from orders group by 1"},
	"2b": {"select d_id, d_next_o_id-1 from district", "select no_d_id, -max(no_o_id) from new_order group by 1"},
	"3":  {"select no_d_id, max(no_o_id)-min(no_o_id)+1-count(*) from new_order group by 1"},
	"4, 6": {"select o_d_id, o_id, o_ol_cnt from orders",
		"select ol_d_id, ol_o_id, -count(*) from order_line group by 1, 2"},
	"5": {"select o_d_id, o_id, 1 from orders where o_carrier_id is null", "select no_d_id, no_o_id, -1 from new_order"},
	"7": {"select o_d_id, o_id, o_ol_cnt from orders where o_carrier_id is null",
		"select ol_d_id, ol_o_id, -1 from order_line where ol_delivery_d is null"},
	"8": {"select 0, w_ytd from warehouse", "select 0, -h_amount from history"},
	"9": {"select d_id, d_ytd from district", "select h_d_id, -h_amount from history"},
	"10": {"select c_d_id, c_id, c_balance from customer", "select h_c_d_id, h_c_id, h_amount from history",
		deliveredByCustomer},
	"12": {"select c_d_id, c_id, c_balance+c_ytd_payment from customer", deliveredByCustomer},
}

const deliveredByCustomer = "select o_d_id, o_c_id, -ol_amount from order_line join orders on o_w_id=ol_w_id and o_d_id=ol_d_id and o_id=ol_o_id " +
	"where ol_delivery_d is not null and ol_amount != 0"

func brokenConditions(c conn) (broken []string) {
	for _, name := range slices.Sorted(maps.Keys(conditions)) {
		cents := map[string]int64{}
		for _, query := range conditions[name] {
			for _, row := range must(c.rows(query)) {
				last := strings.LastIndex(row, " ")
				cents[row[:last]] += must(strconv.ParseInt(fmt.Sprintf("%.0f", 100*must(strconv.ParseFloat(row[last+1:], 64))), 10, 64))
			}
		}
		if len(cents) == 0 || slices.ContainsFunc(slices.Collect(maps.Values(cents)), func(sum int64) bool { return sum != 0 }) {
			broken = append(broken, name)
		}
	}
	return broken
}
