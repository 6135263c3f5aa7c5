package main

import "rowlock/internal/lab/bench"

func init() { root.AddCommand(bench.Command(bench.Rowlock(""))) }
