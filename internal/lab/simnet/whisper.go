package simnet

import "math"

// nobody is the receiver of a whisper.
const nobody = math.MaxUint32

// Whisper sends the lab's own message to another machine, past all links and cuts. Like any datagram
// it may be lost, and it is if it is over MTU.
func (n *Network) Whisper(machine int, message []byte) {
	if t := n.trunks; t != nil && len(message) <= MTU {
		t.join(machine, label{receiver: nobody}, message)
	}
}

// OnWhisper sets what takes the other machines' messages. It must not keep their bytes.
func (n *Network) OnWhisper(hear func(message []byte)) { n.hear.Store(&hear) }

func (n *Network) deliverWhisper(message []byte) {
	if hear := n.hear.Load(); hear != nil {
		(*hear)(message)
	}
}
