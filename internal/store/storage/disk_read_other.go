//go:build !linux

package storage

func readFromPageCache(uintptr, []byte, int64) (isComplete, wouldBlock bool) { return false, false }
