package wire

// EncodeFlags returns a byte whose bit i is flags[i], for at most seven flags.
func EncodeFlags(flags ...bool) (encoded byte) {
	for index, isSet := range flags {
		if isSet {
			encoded |= 1 << index
		}
	}
	return encoded
}

// ReadFlags reads a result of EncodeFlags.
func (r *Reader) ReadFlags(flags ...*bool) {
	encoded := r.ReadUvarint()
	for index, flag := range flags {
		*flag = encoded&(1<<index) != 0
	}
}
