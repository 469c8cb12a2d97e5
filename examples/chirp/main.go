// Chirp is a small social app on Murmur. It keeps its own key and its own list of follows, names a reply's
// parent in a label, and reads everyone whom it follows in one search.
//
//	go run ./examples/chirp -dir /tmp/ann -join HOST:PORT COMMAND
//
//	name USERNAME    set a profile, and print the key that others follow
//	post TEXT
//	reply ID TEXT
//	follow KEY
//	feed [QUERY]     the newest posts of your own and of those you follow
//
// ../chirp-web is the same app for a browser, with no peer of its own.
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/murmur-search/murmur"
)

func main() {
	dir := flag.String("dir", "chirp", "the folder for the app's key, follows and peer")
	listen := flag.String("listen", "", "the peer's UDP HOST:PORT (default: any)")
	join := flag.String("join", "", "an invitation, or the HOST:PORT of any peer of the network")
	flag.Parse()
	config := murmur.Config{Dir: filepath.Join(*dir, "peer"), Listen: *listen, Join: []string{*join}, ClientOnly: true}
	if err := run(*dir, config, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(dir string, config murmur.Config, args []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	peer, err := murmur.Start(ctx, config)
	if err != nil {
		return err
	}
	defer peer.Close()
	key, err := loadKey(filepath.Join(dir, "key"))
	if err != nil {
		return err
	}
	// Any crypto.Signer will do, such as a phone's key store. The peer never sees the secret.
	me, err := peer.WithSigner(key)
	if err != nil {
		return err
	}

	follows := filepath.Join(dir, "follows")
	switch {
	case len(args) == 2 && args[0] == "name":
		receipt, err := me.SetProfile(ctx, murmur.ProfileDraft{Username: args[1]})
		return report(receipt.State, receipt.Key, err)
	case len(args) == 2 && args[0] == "post":
		receipt, err := me.Publish(ctx, murmur.Draft{Text: args[1]})
		return report(receipt.State, receipt.ID, err)
	case len(args) == 3 && args[0] == "reply":
		receipt, err := me.Publish(ctx, murmur.Draft{Text: args[2], Labels: []string{"reply:" + args[1]}})
		return report(receipt.State, receipt.ID, err)
	case len(args) == 2 && args[0] == "follow":
		return follow(follows, args[1])
	case len(args) > 0 && args[0] == "feed":
		return feed(ctx, me, follows, strings.Join(args[1:], " "))
	}
	return errors.New("the commands are: name USERNAME, post TEXT, reply ID TEXT, follow KEY, feed [QUERY]")
}

// report prints how a write went. One that is pending goes on the next time that the app runs.
func report(state murmur.State, id string, err error) error {
	if err == nil {
		fmt.Println(state, id)
	}
	return err
}

func loadKey(path string) (ed25519.PrivateKey, error) {
	seed, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		seed = make([]byte, ed25519.SeedSize)
		_, _ = rand.Read(seed) // it never fails
		err = os.WriteFile(path, seed, 0o600)
	}
	if err != nil {
		return nil, err
	}
	if len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("%s is not a key", path)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// follow keeps each key as an empty file in a folder.
func follow(follows, key string) error {
	if raw, err := hex.DecodeString(key); err != nil || len(raw) != ed25519.PublicKeySize {
		return errors.New("a key is 64 hex digits")
	}
	return errors.Join(os.MkdirAll(follows, 0o700), os.WriteFile(filepath.Join(follows, key), nil, 0o600))
}

func feed(ctx context.Context, me murmur.Methods, follows, query string) error {
	followed, err := os.ReadDir(follows)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	authors := "from:me"
	for _, file := range followed {
		authors += " from:" + file.Name()
	}
	if strings.TrimSpace(query) != "" {
		query = " AND " + query
	}
	answer, err := me.Search(ctx, murmur.Request{Query: "(" + authors + ")" + query})
	if err != nil {
		return err
	}
	for _, post := range answer.Results {
		fmt.Println(post.ID, describe(ctx, me, post))
		for _, label := range post.Labels {
			if id, isReply := strings.CutPrefix(label, "reply:"); isReply {
				parent := "a post that is gone or out of reach"
				if found, err := me.Post(ctx, id); err == nil && len(found.Results) > 0 {
					parent = describe(ctx, me, found.Results[0])
				}
				fmt.Println("  in reply to", parent)
			}
		}
	}
	if answer.Partial {
		fmt.Println("partial: there may be more")
	}
	return nil
}

// describe quotes what strangers wrote. Usernames are not unique, so the key goes beside the name.
func describe(ctx context.Context, me murmur.Methods, post murmur.Post) string {
	name := ""
	if found, err := me.Profile(ctx, post.Author); err == nil && len(found.Results) > 0 {
		name = found.Results[0].Username
	}
	return fmt.Sprintf("%q [%.16s]: %q", name, post.Author, post.Text)
}
