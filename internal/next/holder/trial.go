package holder

import (
	"cmp"
	"os"
	"strconv"
)

var speedup, _ = strconv.ParseFloat(cmp.Or(os.Getenv("SPEEDUP"), "1.5"), 64)
var hold, spare = os.Getenv("HOLD") != "", os.Getenv("SPARE") != ""
