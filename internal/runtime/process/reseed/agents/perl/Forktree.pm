# Loaded first by every Perl process. It has rand seed itself again at its first draw
# in a clone, unless the clone has seeded it itself.
package Forktree;

# Whether the generator's state is the parent's.
my $inherited = 1;

# A test such as -e would replace what the program's last stat has left in the handle _.
sub in_parent { local $!; open my $file, '<', '/etc/forktree-warmup' }

sub draw (;$) {
    &seed() if $inherited && !in_parent();
    return CORE::rand($_[0] || 1);
}

sub seed (;$) {
    $inherited = in_parent();
    return defined $_[0] ? CORE::srand($_[0]) : CORE::srand();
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
            return if $woke || in_parent();
            $woke = Mojo::Util::steady_time();
            $_->{time} = $woke for values %{ $manager->{pool} || {} };
        };
    }
    return CORE::fork();
}

# A deploy tells by this mapping that the process's agent is at work. preload.c passes the number of mmap.
sub import {
    my ($mmap, $PROT_NONE, $MAP_PRIVATE) = ($_[1] + 0, 0, 2);
    local $!;
    open my $active, '<', '/forktree/active' or return;
    syscall $mmap, 0, 1, $PROT_NONE, $MAP_PRIVATE, fileno $active, 0;
}

@INC = grep { $_ ne '/forktree/perl' } @INC;
if (in_parent()) { # a process that a clone starts needs none of this
    *CORE::GLOBAL::rand  = \&draw;
    *CORE::GLOBAL::srand = \&seed;
    ${'List::Util::RAND'} = \&draw;    # for shuffle and sample
    *{'Mojo::Server::Prefork::fork'} = \&fork_worker;
}

1;
