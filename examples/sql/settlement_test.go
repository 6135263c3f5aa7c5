package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
)

const accounts = 1 << 21

// BenchmarkSettlement updates an indexed column of the even ones of 2^21 accounts, while 100 transfers a second go between odd ones.
func BenchmarkSettlement(b *testing.B) {
	b.Run("rowlock", func(b *testing.B) { settle(b, shared) })
	b.Run("mariadb", func(b *testing.B) { settle(b, startMariaDB(b)) })
}

// startMariaDB gives it the example's isolation and durability, and room enough that neither its cache nor its log holds it up.
func startMariaDB(b *testing.B) *service {
	dir, listener := b.TempDir(), must(net.Listen("tcp", "127.0.0.1:0"))
	port := listener.Addr().(*net.TCPAddr).Port
	listener.Close()
	if err := os.Mkdir(filepath.Join(dir, "test"), 0o755); err != nil {
		b.Fatal(err)
	}
	server := exec.Command("mariadbd", "--no-defaults", "--user=root", "--datadir="+dir, "--socket="+filepath.Join(dir, "socket"), "--skip-grant-tables",
		"--bind-address=127.0.0.1", fmt.Sprint("--port=", port), "--transaction-isolation=READ-COMMITTED",
		"--innodb-flush-log-at-trx-commit=1", "--innodb-buffer-pool-size=1G", "--innodb-log-file-size=1G")
	if err := server.Start(); err != nil {
		b.Skip(err)
	}
	b.Cleanup(func() {
		server.Process.Kill()
		server.Wait()
	})
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if conn, err := net.Dial("tcp", listener.Addr().String()); err == nil {
			conn.Close()
			return &service{ports: []int{port}}
		} else if time.Since(began) > time.Minute {
			b.Fatal(err)
		}
	}
}

func settle(b *testing.B, s *service) {
	const seed, loaders = 1 << 14, 8
	settler := s.connect(b, 0)
	settler.want("drop table if exists t; create table t (id int primary key, balance bigint, key (balance)); insert into t values (0,0)", "")
	const copyRows = "insert into t select id+%d, (id+%[1]d)*7919%%1000003 from t where id<%d"
	for n := 1; n < seed; n *= 2 {
		settler.want(fmt.Sprintf(copyRows, n, n), "")
	}
	var loading sync.WaitGroup
	for i := range loaders {
		c := s.connect(b, i)
		loading.Go(func() {
			for n := seed * (1 + i); n < accounts; n += seed * loaders {
				if failure := c.do(fmt.Sprintf(copyRows, n, seed)); failure != "" {
					b.Error(failure)
				}
			}
		})
	}
	loading.Wait()
	for b.Loop() {
		time.Sleep(3 * time.Second) // for what the load has left to write
		describe(b, "calm", transferDuring(b, s, func() { time.Sleep(10 * time.Second) }), time.Time{})
		settler = s.connect(b, 0)
		var updated, committed time.Time
		began := time.Now()
		transfers := transferDuring(b, s, func() {
			settler.want("begin; update t set balance=balance+1 where id%2=0", "")
			updated = time.Now()
			settler.want("commit", "")
			committed = time.Now()
			time.Sleep(time.Second) // its aftermath counts
		})
		b.Logf("the UPDATE took %.1f s and its commit %.1f s, of which %.2f s in rowlock",
			updated.Sub(began).Seconds(), committed.Sub(updated).Seconds(), settler.lockTime().Seconds())
		describe(b, "beside it", transfers, updated)
	}
}

func (c conn) lockTime() time.Duration {
	if c.service.seeds == "" {
		return 0
	}
	return time.Duration(must(strconv.ParseInt(c.do("select lock_microseconds()"), 10, 64))) * time.Microsecond
}

// A transfer takes late + updating + committing. Of the last two, some is in rowlock.
type transfer struct {
	due                                 time.Time
	late, updating, committing, locking time.Duration
}

func (t transfer) took() time.Duration { return t.late + t.updating + t.committing }

func transferDuring(b *testing.B, s *service, work func()) []transfer {
	const tellers, pace = 10, 100 * time.Millisecond
	var all sync.WaitGroup
	var made [tellers][]transfer
	var conns [tellers]conn
	for i := range conns {
		conns[i] = s.connect(b, 1+i%2)
	}
	done, began := make(chan struct{}), time.Now()
	for i, c := range conns {
		all.Go(func() {
			var lockTime time.Duration
			for due := began.Add(pace * time.Duration(i) / tellers); ; due = due.Add(pace) { // so a late transfer delays the next, and that counts
				select {
				case <-done:
					return
				case <-time.After(time.Until(due)):
				}
				t := transfer{due: due, late: time.Since(due)}
				const move = "begin; update t set balance=balance-1 where id=%d; update t set balance=balance+1 where id=%d"
				failure := c.do(fmt.Sprintf(move, rand.IntN(accounts)|1, rand.IntN(accounts)|1))
				t.updating = time.Since(due) - t.late
				if failure = cmp.Or(failure, c.do("commit")); failure != "" {
					b.Error(failure)
				}
				t.committing = time.Since(due) - t.late - t.updating
				t.locking = c.lockTime() - lockTime
				made[i], lockTime = append(made[i], t), lockTime+t.locking
			}
		})
	}
	work()
	close(done)
	all.Wait()
	return slices.Concat(made[:]...)
}

// describe says where the time has gone, for all transfers and for the slowest 1%.
func describe(b *testing.B, name string, all []transfer, commitBegan time.Time) {
	slices.SortFunc(all, func(x, y transfer) int { return cmp.Compare(x.took(), y.took()) })
	slowest, ms := all[len(all)*99/100:], func(d time.Duration) float64 { return d.Seconds() * 1000 }
	means := func(some []transfer) string {
		var sum transfer
		inCommit, n := 0, time.Duration(len(some))
		for _, t := range some {
			sum = transfer{late: sum.late + t.late, updating: sum.updating + t.updating, committing: sum.committing + t.committing, locking: sum.locking + t.locking}
			if !commitBegan.IsZero() && t.due.After(commitBegan) {
				inCommit++
			}
		}
		return fmt.Sprintf("late %.1f, updates %.1f, commit %.1f; in rowlock %.2f; %d%% after the UPDATE",
			ms(sum.late/n), ms(sum.updating/n), ms(sum.committing/n), ms(sum.locking/n), 100*inCommit/len(some))
	}
	b.Logf("%s: %d transfers; ms: median %.1f, p99 %.1f, most %.0f\nall: %s\nslowest 1%%: %s",
		name, len(all), ms(all[len(all)/2].took()), ms(slowest[0].took()), ms(all[len(all)-1].took()), means(all), means(slowest))
}
