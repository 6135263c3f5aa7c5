package main

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

func TestPrintedCommandConnects(t *testing.T) {
	var printed strings.Builder
	shared.describe(&printed)
	command := strings.Fields(regexp.MustCompile(`mysql [^#]*`).FindString(printed.String()))
	script := "drop table if exists t; " + threeRows + "; begin; update t set v=5 where u='B'; commit; select sum(v) from t"
	if got := output(t, command[0], append(command[1:], "--skip-column-names", "--execute", script)...); !strings.HasSuffix("\n"+got, "\n5\n") {
		t.Errorf("it printed %q", got)
	}
}

// Few rows and many threads make for waits and deadlocks. Each transaction deletes a row and inserts it again.
func TestSysbenchKeepsRowsAndIndex(t *testing.T) {
	sysbench := func(args ...string) string {
		return output(t, "sysbench", append([]string{"oltp_read_write", "--db-driver=mysql", "--mysql-host=127.0.0.1", "--mysql-user=root", "--mysql-db=test",
			fmt.Sprintf("--mysql-port=%d,%d,%d", shared.ports[0], shared.ports[1], shared.ports[2]), "--table-size=200", "--range-size=10",
			"--mysql-ignore-errors=1213,1062"}, args...)...) // under READ COMMITTED a DELETE can miss a row that is then inserted
	}
	sysbench("cleanup")
	sysbench("prepare")
	t.Log(sysbench("--threads=6", "--events=300", "--time=0", "run"))
	c := shared.connect(t, 0)
	c.want("select count(*) from sbtest1", "200")
	c.want("select count(*), sum(k*id) from sbtest1 where k>=0", c.do("select count(*), sum(k*id) from sbtest1"))
}
