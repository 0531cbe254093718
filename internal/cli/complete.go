package cli

import (
	"context"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/control/api/client"
)

// completionPatience keeps a cluster that is away from hanging the shell.
const completionPatience = 2 * time.Second

// namesOf lists the names that a word of a usage line stands for.
var namesOf = map[string]func(context.Context, *client.Client) ([]string, error){
	"FUNCTION": func(ctx context.Context, cluster *client.Client) ([]string, error) {
		functions, err := cluster.Functions(ctx)
		return namesIn(functions), err
	},
	"NODE": func(ctx context.Context, cluster *client.Client) ([]string, error) {
		members, err := cluster.Members(ctx)
		return namesIn(members.GetMembers()), err
	},
	"SECRET": func(ctx context.Context, cluster *client.Client) ([]string, error) {
		secrets, err := cluster.Secrets(ctx)
		return namesIn(secrets.GetSecrets()), err
	},
}

func namesIn[T interface{ GetName() string }](items []T) (names []string) {
	for _, item := range items {
		names = append(names, item.GetName())
	}
	return names
}

// flagKinds are the flags that take such names, in whichever command.
var flagKinds = map[string]string{"function": "FUNCTION", "node": "NODE", "nodes": "NODE"}

// placePattern finds one argument in a usage line: a word, or a choice in brackets.
var placePattern = regexp.MustCompile(`\[[^\]]*\](\.\.\.)?|\S+`)

// addCompletion derives each command's completion from its usage line, so that
// a new command needs to do nothing for it.
func addCompletion(cmd *cobra.Command) {
	for _, child := range cmd.Commands() {
		addCompletion(child)
	}
	for flag, kind := range flagKinds {
		if f := cmd.Flags().Lookup(flag); f != nil && strings.HasPrefix(f.Value.Type(), "string") {
			// It fails only if the command has brought its own.
			_ = cmd.RegisterFlagCompletionFunc(flag, func(cmd *cobra.Command, _ []string, typed string) ([]string, cobra.ShellCompDirective) {
				return complete(cmd.Context(), kind, typed)
			})
		}
	}
	if cmd.ValidArgsFunction != nil || cmd.HasSubCommands() {
		return
	}
	places := placePattern.FindAllString(cmd.Use, -1)[1:]
	cmd.ValidArgsFunction = func(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
		at := len(args)
		if last := len(places) - 1; at > last && last >= 0 && strings.HasSuffix(places[last], "...") {
			at = last
		}
		if at >= len(places) {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return complete(cmd.Context(), places[at], typed)
	}
}

func complete(ctx context.Context, place, typed string) (choices []string, _ cobra.ShellCompDirective) {
	switch {
	case place == "FOLDER":
		return nil, cobra.ShellCompDirectiveFilterDirs
	case strings.Contains(place, ".yaml"), strings.Contains(place, ".json"):
		return nil, cobra.ShellCompDirectiveDefault
	}
	cluster, err := clusterClient()
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	ctx, cancel := context.WithTimeout(ctx, completionPatience)
	defer cancel()
	earlier := typed[:strings.LastIndexByte(typed, ',')+1] // of a list
	for _, word := range strings.Fields(strings.Trim(place, "[].")) {
		if namesOf[word] == nil {
			continue
		}
		names, _ := namesOf[word](ctx, cluster) // there is nowhere to show an error
		for _, name := range names {
			if strings.HasPrefix(earlier+name, typed) {
				choices = append(choices, earlier+name)
			}
		}
	}
	return choices, cobra.ShellCompDirectiveNoFileComp
}
