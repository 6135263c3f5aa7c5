package holder

import "os"

// Trial names another way for a contended call to wait, while they are being measured (journal/spanning-calls.md).
//
//	strict  gives back all that lies past the first conflict, wanted or not
//	oldest  waits at every shard, and gives a part back only to an older transaction
var trial = os.Getenv("ROWLOCK_SPAN_TRIAL")
