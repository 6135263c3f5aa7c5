package wire

import "strings"

// IsCluster reports whether id is that of the cluster that a caller means, by its name or its whole id. Without either it means any.
func IsCluster(id, meant string) bool { return meant == "" || strings.HasPrefix(id+"/", meant+"/") }
