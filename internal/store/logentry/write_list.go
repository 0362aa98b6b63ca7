package logentry

// WriteList is a storage.Writer that collects changes in memory.
type WriteList struct {
	Writes []Write
	// arena is the unused part of the last block that keys and values were copied to.
	arena     []byte
	blockSize int
}

func (l *WriteList) copyBytes(source []byte) []byte {
	if len(source) > len(l.arena) {
		l.blockSize = min(max(2*l.blockSize, 128), 64<<10)
		l.arena = make([]byte, max(l.blockSize, len(source)))
	}
	copied := l.arena[:copy(l.arena, source):len(source)]
	l.arena = l.arena[len(source):]
	return copied
}

// Set implements storage.Writer.
func (l *WriteList) Set(key, value []byte) error {
	l.Writes = append(l.Writes, Write{Key: l.copyBytes(key), Value: l.copyBytes(value)})
	return nil
}

// Delete implements storage.Writer.
func (l *WriteList) Delete(key []byte) error {
	l.Writes = append(l.Writes, Write{Key: l.copyBytes(key), Delete: true})
	return nil
}
