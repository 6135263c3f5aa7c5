package locktable

import (
	"os"
	"strings"
)

var trials = os.Getenv("TRIAL")

func trial(name string) bool { return strings.Contains(trials, name) }
