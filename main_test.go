package rowlock_test

import (
	"testing"

	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// shared is the cluster that the examples run against.
var shared *local.Cluster

func TestMain(m *testing.M) { localtest.Share(m, &shared, local.Config{Nodes: 3, Budget: 3}) }
