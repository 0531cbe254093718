# Loaded first by every Perl process. It has rand seed itself again at its first draw
# in a clone, unless the program gave it a seed that every replica has.
package Forktree;

my ($WARMUP, $SEEDS, $RENEWED) = qw(/etc/forktree-warmup /tmp/.forktree-seeds /dev/forktree/renewed);
my ($ALWAYS, $notes) = ('always', 0);

# The name of the program's seed, $ALWAYS for Perl's own, or undefined for one that stays.
my $origin = $ALWAYS;

# A test such as -e would replace what the program's last stat has left in the handle _.
sub in_parent { open my $file, '<', $WARMUP }

sub renew {
    local ($!, $., $/);
    return if in_parent();
    my $list;
    CORE::srand() if $origin eq $ALWAYS || open($list, '<', $RENEWED) && grep { $_ eq $origin } split ' ', readline $list;
    undef $origin;
}

sub name_of {
    my ($seed) = @_;
    local ($!, $\, $,);
    return if abs $seed < 65536 || !in_parent();
    my $name = sprintf '%x', abs $seed;
    return $ALWAYS unless $notes++ < 32 && open my $file, '>>', $SEEDS;
    print $file "$name\n";
    return $name;
}

sub draw (;$) {
    renew() if defined $origin;
    return CORE::rand($_[0] || 1);
}

sub seed (;$) {
    return ($origin = $ALWAYS) && CORE::srand() unless defined $_[0];
    $origin = name_of($_[0]);
    return CORE::srand($_[0]);
}

# Mojolicious's manager would take the snapshot's age for its workers' silence, and replace them all. In a
# clone their time counts from its birth. Only that package gets this fork, by when it has been loaded.
my ($wait, $woke);

sub fork_worker () {
    if (!$wait && ($wait = Mojo::Server::Prefork->can('_wait'))) {
        local $^W;
        *{'Mojo::Server::Prefork::_wait'} = sub {
            my ($manager) = @_;
            &$wait;
            return if $woke || do { local $!; in_parent() };
            $woke = Mojo::Util::steady_time();
            $_->{time} = $woke for values %{ $manager->{pool} || {} };
        };
    }
    return CORE::fork();
}

@INC = grep { $_ ne '/forktree/perl' } @INC;
if (do { local $!; in_parent() }) { # a process that a clone starts needs none of this
    *CORE::GLOBAL::rand  = \&draw;
    *CORE::GLOBAL::srand = \&seed;
    ${'List::Util::RAND'} = \&draw;    # for shuffle and sample
    *{'Mojo::Server::Prefork::fork'} = \&fork_worker;
}

1;
