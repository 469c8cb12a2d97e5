package api

// Invitation takes a new peer into a network.
type Invitation struct {
	// Text is what the new peer is given to join. It holds the addresses, the network's id and any secret.
	Text      string   `json:"invitation"`
	Addresses []string `json:"addresses"`
	// Closed means that Text holds a secret, with which anyone can join for 30 days, and then read and write.
	Closed bool `json:"closed"`
}
