package holder

import "os"

// Trial names another way for a contended call to wait, while they are being measured (journal/spanning-calls.md).
//
//	lazy    does not ask again for what it has given back until the lead has been granted
//	strict  gives back all that lies past the first conflict, wanted or not
//	oldest  waits at every shard, and gives a part back only to an older transaction
var trial = os.Getenv("ROWLOCK_SPAN_TRIAL")
