package edges

import "os"

var noHash = os.Getenv("NOHASH") != ""
