//go:build next

package rowlock_test

// weighedWhenItsCallBegins says that what a transaction gains while a call waits does not count in a cycle through that call.
const weighedWhenItsCallBegins = true
