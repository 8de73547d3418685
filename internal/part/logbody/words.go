// Package logbody stores log bodies losslessly as templates and typed variables, and searches them in that form.
//
// A word is a maximal run of ASCII letters, digits and underscores. A template is the text that several bodies have
// in common, with a slot for each word in which they differ. Templates are learned per block and have no meaning
// outside it, unlike those of package logtemplate.
//
// Invariant: a slot always holds one whole word, so it is never empty and never adjacent to a word byte.
package logbody

// The classes of a byte. The classes of a string are the intersection of those of its bytes.
const (
	classWord = 1 << iota
	classAlphanumeric
	classLowerHex
	classUpperHex
	classDigit
)

var byteClasses = func() (classes [256]uint8) {
	for class, members := range map[uint8]string{
		classWord:                     "_",
		classWord | classAlphanumeric: "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ",
		classLowerHex:                 "0123456789abcdef",
		classUpperHex:                 "0123456789ABCDEF",
		classDigit:                    "0123456789",
	} {
		for _, member := range []byte(members) {
			classes[member] |= class
		}
	}
	return classes
}()

func getClasses(text []byte) uint8 {
	classes := ^uint8(0)
	for _, value := range text {
		classes &= byteClasses[value]
	}
	return classes
}

// skipClass returns the first position from position on whose byte is not in class.
func skipClass(text []byte, position int, class uint8) int {
	for position < len(text) && byteClasses[text[position]]&class != 0 {
		position++
	}
	return position
}

// findClass returns the first position from position on whose byte is in class, or len(text).
func findClass(text []byte, position int, class uint8) int {
	for position < len(text) && byteClasses[text[position]]&class == 0 {
		position++
	}
	return position
}
