package server_test

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"os"

	"rowlock"
	"rowlock/server"
)

func ExampleStart() {
	ctx := context.Background()
	dir, err := os.MkdirTemp("", "rowlock")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)

	node, err := server.Start(ctx, server.Config{
		Dir: dir, Single: true, Listen: "127.0.0.1:0", Founding: server.Founding{Budget: 2}, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		log.Fatal(err)
	}
	defer node.Close()

	client, err := rowlock.Dial(ctx, []string{node.Addr()})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	txn := client.Begin()
	defer txn.Release(ctx)
	grant, err := txn.Lock(ctx, 1, rowlock.Exclusive, rowlock.Int(1), rowlock.Int(5), rowlock.Int(9))
	fmt.Println(grant.Ranges, err)
	// Output: [[1, 9]] <nil>
}
