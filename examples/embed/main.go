// Embed runs a client-only peer inside this program, publishes a post and searches.
//
//	go run ./examples/embed -dir /tmp/app -join HOST:PORT -post "Hello from an app" hello
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"strings"
	"time"

	"github.com/murmur-search/murmur"
)

func main() {
	dir := flag.String("dir", "", "the folder for this app's peer")
	listen := flag.String("listen", "", "its UDP HOST:PORT (default: any)")
	join := flag.String("join", "", "the HOST:PORT of any peer of the network")
	post := flag.String("post", "", "a post to publish first")
	flag.Parse()
	config := murmur.Config{Dir: *dir, Listen: *listen, Join: []string{*join}, ClientOnly: true}
	if err := run(config, *post, strings.Join(flag.Args(), " ")); err != nil {
		log.Fatal(err)
	}
}

func run(config murmur.Config, post, query string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	peer, err := murmur.Start(ctx, config)
	if err != nil {
		return err
	}
	defer peer.Close()

	if post != "" {
		receipt, err := peer.Publish(ctx, murmur.Draft{Text: post})
		if limited, ok := errors.AsType[*murmur.RateLimitError](err); ok {
			return fmt.Errorf("slow down for %v", limited.RetryAfter)
		} else if err != nil {
			return err
		}
		fmt.Println(receipt.State, receipt.ID)
	}

	answer, err := peer.Search(ctx, murmur.Request{Query: query})
	if err != nil {
		return err
	}
	for _, post := range answer.Results {
		fmt.Printf("%.16s %q\n", post.Author, post.Text) // quoted, since strangers wrote it
	}
	if answer.Partial {
		fmt.Println("partial: there may be more matches")
	}
	return nil
}
