package holder

import (
	"os"
	"strconv"
)

func trial(name string, usual int) int {
	n, err := strconv.Atoi(os.Getenv(name))
	if err != nil {
		return usual
	}
	return n
}

var lossesPerPeek, firstWindow, growth, blind = trial("LOSSES", 16), trial("WINDOW", 14), trial("GROWTH", 8), trial("BLIND", 0)
