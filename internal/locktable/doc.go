// Package locktable holds the locks of one shard: holders, queues, coarsening and memory accounting.
package locktable
