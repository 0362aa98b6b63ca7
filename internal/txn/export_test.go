package txn

// AddSize counts size more bytes of changes, so that a test reaches MaxSize without writing them.
func (t *Transaction) AddSize(size int) { t.changes.size += size }
