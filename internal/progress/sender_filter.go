package progress

// senderFilter is a Bloom filter of the senders of an origin. Zero stands for all senders, also those without a name.
type senderFilter uint32

func newSenderFilter(sender Sender) senderFilter {
	if sender == 0 {
		return 0
	}
	return 1<<(sender>>8%32) | 1<<(sender>>16%32) | 1<<(sender>>24%32)
}

func (f senderFilter) union(other senderFilter) senderFilter {
	if f == 0 || other == 0 {
		return 0
	}
	return f | other
}

// TrackSender lets the joins of p, which has one batch, tell its Sender from others. That needs cluster version 4.
func (p *Progress) TrackSender() { p.senders = newSenderFilter(p.Sender) }

// CanHaveSender is true for each sender that has carried a batch of p, and can be true for others. The sender zero stands
// for all those without a name.
func (p *Progress) CanHaveSender(sender Sender) bool {
	return p.senders.union(newSenderFilter(sender)) == p.senders
}
