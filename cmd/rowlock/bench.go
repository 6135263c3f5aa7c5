package main

import "rowlock/lab/bench"

func init() { root.AddCommand(bench.Command(bench.Rowlock(""))) }
