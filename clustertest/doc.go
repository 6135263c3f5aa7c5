// Package clustertest has the tests that use the Go client against whole clusters.
package clustertest
