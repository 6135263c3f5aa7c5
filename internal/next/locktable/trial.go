package locktable

import "os"

var noHash = os.Getenv("NOHASH") != ""
