//go:build race

package schemachange_test

// maxConcurrentTransactionCount bounds the writes beside one statement. Without it, a race build needs over ten minutes to apply them.
const maxConcurrentTransactionCount = 1000
