package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"rowlock/internal/net/wire"
)

// build is what Go has recorded of the source: nothing, unless it was built in a clone.
var build = func() map[string]string {
	facts := map[string]string{}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			facts[s.Key] = s.Value
		}
	}
	return facts
}()

func init() {
	commit := "not recorded"
	if revision := build["vcs.revision"]; revision != "" {
		commit = revision + " of " + build["vcs.time"]
	}
	if build["vcs.modified"] == "true" {
		commit += ", with changes that were not committed"
	}
	root.SetVersionTemplate(fmt.Sprintf("rowlock version {{.Version}}\ncommit:   %s\nprotocol: %v\nbuilt:    with %s for %s/%s\n",
		commit, wire.Spoken, runtime.Version(), runtime.GOOS, runtime.GOARCH))
}
