// Command rowsql is a MySQL service with several writers, which take all their row locks from rowlock. README.md describes it.
//
// It starts a lock cluster, and runs itself again for the store and for each front end.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"strings"
	"syscall"

	"rowlock"
	"rowsql/engine"
	"rowsql/store"
)

func main() {
	if os.Getenv(childVariable) != "" {
		log.Fatal(runChild(os.Args[1], os.Args[2:]))
	}
	var c config
	flag.StringVar(&c.dir, "dir", "data", "the folder for the data; one that was used before is resumed")
	flag.IntVar(&c.port, "port", 13306, "the port of the first front end, or 0 for any that are free")
	flag.IntVar(&c.fronts, "fronts", 3, "how many front ends")
	flag.BoolVar(&c.unsafe, "no-locks", false, "take no locks, to see what goes wrong")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	s, err := start(ctx, c)
	if err != nil {
		log.Fatal(err)
	}
	s.describe(os.Stdout)
	<-ctx.Done()
	s.stop()
}

// runChild is the store or a front end. It has its listener from its parent, so its address outlives it.
func runChild(name string, args []string) error {
	go func() {
		io.Copy(io.Discard, os.Stdin)
		log.Fatal("the parent has ended")
	}()
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return err
	}
	if name == "store" {
		s, err := store.Open(filepath.Join(args[0], name))
		if err != nil {
			return err
		}
		return s.Serve(listener)
	}
	debug.SetGCPercent(300) // go-mysql-server makes much garbage, beside a small heap
	locks, err := rowlock.Dial(context.Background(), strings.Split(args[0], ","))
	if err != nil {
		return fmt.Errorf("reaching the lock cluster: %w", err)
	}
	return engine.Serve(listener, engine.Config{Name: name, Locks: locks, Store: args[1], Unsafe: args[2] == "true"})
}
