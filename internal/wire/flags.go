package wire

// EncodeFlags returns a byte whose bit i is flags[i], for at most seven flags.
func EncodeFlags(flags ...bool) (bitMask byte) {
	for index, isSet := range flags {
		if isSet {
			bitMask |= 1 << index
		}
	}
	return bitMask
}

// AppendFlags appends the uvarint that has bit i set if flags[i] is.
func AppendFlags(buffer []byte, flags ...bool) []byte {
	var bitMask uint64
	for index, isSet := range flags {
		if isSet {
			bitMask |= 1 << index
		}
	}
	return AppendUvarints(buffer, bitMask)
}

// ReadFlags reads a result of AppendFlags.
func (r *Reader) ReadFlags(flags ...*bool) {
	bitMask := r.ReadUvarint()
	for index, flag := range flags {
		*flag = bitMask&(1<<index) != 0
	}
}
