package murmur_test

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/murmur-search/murmur"
)

// Three peers are the fewest that can save a post. An app runs one, and joins those of other members.
func Example() {
	ctx := context.Background()
	var peers []*murmur.Peer
	var join []string // empty for the first peer, which founds the network
	for range 3 {
		dir, err := os.MkdirTemp("", "murmur")
		check(err)
		defer os.RemoveAll(dir)
		peer, err := murmur.Start(ctx, murmur.Config{Dir: dir, Listen: "127.0.0.1:0", Join: join})
		check(err)
		defer peer.Close()
		peers, join = append(peers, peer), append(join, peer.Addr().String())
	}

	receipt, err := peers[0].Publish(ctx, murmur.Draft{Text: "Ferry cancelled #storm"})
	for ; err == nil && receipt.State == murmur.Pending; time.Sleep(100 * time.Millisecond) {
		receipt, err = peers[0].Receipt(ctx, receipt.ID)
	}
	check(err)

	// A saved post is due in every search within 10 s, and is mostly there at once.
	for {
		answer, err := peers[2].Search(ctx, murmur.Request{Query: "storm ferry"})
		check(err)
		if len(answer.Results) > 0 {
			fmt.Println(answer.Results[0].Text)
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	// Output: Ferry cancelled #storm
}

// A peer checks every result itself. An app that passes one on can check it again with any Ed25519 library.
func ExamplePost() {
	peer, stop := localNetwork()
	defer stop()
	ctx := context.Background()
	_, err := peer.Publish(ctx, murmur.Draft{Text: "The bridge is open again"})
	check(err)

	for post, err := range peer.Follow(ctx, "bridge") {
		if err != nil {
			continue // the network cannot be asked just now
		}
		author, err := hex.DecodeString(post.Author)
		check(err)
		fmt.Println(post.Text, ed25519.Verify(author, post.Signed, post.Signature))
		break
	}
	// Output: The bridge is open again true
}

// Next leads from one page to the one after it, and is nil at the end.
func ExampleRequest() {
	peer, stop := localNetwork()
	defer stop()
	ctx := context.Background()
	for day := 1; day <= 3; day++ {
		publish(peer, murmur.Draft{Text: fmt.Sprint("Rain, day ", day), Time: time.Date(2024, 5, day, 8, 0, 0, 0, time.UTC)})
	}

	for request := (murmur.Request{Query: "rain", Limit: 2}); ; {
		answer, err := peer.Search(ctx, request)
		check(err)
		for _, post := range answer.Results {
			fmt.Println(post.Text)
		}
		if answer.Next == nil {
			break
		}
		request.Cursor = *answer.Next
	}
	// Output:
	// Rain, day 3
	// Rain, day 2
	// Rain, day 1
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}
