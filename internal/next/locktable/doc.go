// Package locktable decides who is granted and who waits in one shard.
package locktable
