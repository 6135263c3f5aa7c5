package holder

import (
	"os"
	"strconv"
	"time"
)

func knob(name string, usual int) time.Duration {
	if n, err := strconv.Atoi(os.Getenv("ROWLOCK_" + name)); err == nil {
		return time.Duration(n)
	}
	return time.Duration(usual)
}
