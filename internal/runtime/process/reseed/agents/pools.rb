# Loaded by a parent that may call hosts. It shows a deploy what cannot be seen from outside of the gems pg, mysql2 and redis,
# and of Active Record. Only the parent's own objects are changed, and no class of theirs. See pools.go.
module Forktree
  module Pools
    RESTING = '/dev/forktree/pools-rest'.freeze
    LOCK = /(_advisory_lock(_shared)?|\bget_lock)\s*\(/in.freeze
    STATEMENTS = %i[exec query exec_params prepare exec_prepared].flat_map { |name| [name, :"async_#{name}", :"sync_#{name}"] } +
                 %i[send_query send_query_params send_prepare send_query_prepared]
    CHORES = %i[reap flush keep_alive prepopulate preconnect retire_old_connections].freeze
    # The comment tells the node that this loads nothing.
    HOLDER = "/* forktree */ select pid from pg_locks where locktype = 'advisory' and pid = pg_backend_pid() limit 1".freeze

    Watched = Module.new

    # A deploy finds one of these in the snapshot for each host and port. Its last bytes say whether all connections there will be
    # checked, and whether none was asked for a lock. They are changed in place, so that no older verdict is left there.
    @notes = {}
    @unchecked = ObjectSpace::WeakMap.new # the target of each connection that would next be used unchecked
    @watchers = {}
    @asking_seconds = 3 # that are left, since start-up may give back a connection very often

    class << self
      def note(connection, unchecked, texts = [])
        return if !Forktree.main? || (@cloned ||= !File.exist?(WARMUP))

        target = target_of(connection)
        note = @notes[target] ||= "forktree\0port\0#{target}??".b
        @unchecked[connection] = unchecked && target
        locked = texts.any? { |text| text.is_a?(String) && text.b.match?(LOCK) }
        note.setbyte(-1, (locked ? '-' : '+').ord) if locked || note.end_with?('?')
        note.setbyte(-2, verdict(target)) until note.getbyte(-2) == verdict(target) # another thread may come between
      rescue StandardError # no note is worth the program's call
        nil
      end

      # Marks the socket of an idle connection if PostgreSQL says that it has a lock, whoever took that; see lockedPriority.
      def ask_about_locks(connection)
        return unless connection.respond_to?(:backend_pid) && Forktree.main? && File.exist?(WARMUP)

        connection.socket_io.setsockopt(:SOCKET, :PRIORITY, 0)
        return unless @asking_seconds > 0 && connection.transaction_status.zero?

        began = Process.clock_gettime(Process::CLOCK_MONOTONIC)
        holder = connection.exec(HOLDER) { |rows| rows.values.flatten.first.to_i }
        @asking_seconds -= Process.clock_gettime(Process::CLOCK_MONOTONIC) - began
        return unless holder == connection.backend_pid # a pooler's is another

        connection.socket_io.setsockopt(:SOCKET, :PRIORITY, 3)
        connection.socket_io.setsockopt(:TCP, :LINGER2, 47)
      rescue StandardError # no note is worth the program's call
        nil
      end

      # @unchecked keeps nothing alive, so this is a symbol, which @notes holds too.
      def target_of(connection)
        if connection.respond_to?(:port)
          # With a hostaddr, the host is only the name on the certificate.
          address = connection.hostaddr.to_s[/\A[\d.]+\z/] if connection.respond_to?(:hostaddr)
          return :"#{address || connection.host}:#{connection.port.to_i.nonzero? || 5432}"
        end

        options = connection.query_options
        :"#{options[:host] || options[:hostname]}:#{options[:port].to_i.nonzero? || 3306}"
      end

      def verdict(target)
        open = @unchecked.keys.select { |connection| @unchecked[connection] == target }
        (open.all? { |connection| connection.respond_to?(:finished?) && connection.finished? } ? '+' : '-').ord
      end

      # Has what a class method returns in the parent extended by a module, which the method named by watcher gives.
      def watch(maker, name, watcher)
        maker.singleton_class.prepend(Module.new do
          module_eval <<~RUBY, __FILE__, __LINE__ + 1
            def #{name}(*)
              made = super
              Forktree.main? && File.exist?(Forktree::WARMUP) && !made.frozen? ? made.extend(Forktree::Pools.#{watcher}(made)) : made
            end
          RUBY
          ruby2_keywords name if respond_to?(:ruby2_keywords, true)
        end)
      end

      def connection_watcher(connection)
        note(connection, true)
        known = ->(names) { names.select { |name| connection.respond_to?(name) } }
        @watchers[connection.class] ||= Forktree.before('Forktree::Pools.note(self, true, args)', *known[STATEMENTS]).tap do |watcher|
          watcher.include Watched, Forktree.before('Forktree::Pools.note(self, false)', *known[%i[close finish]])
        end
      end

      # Active Record checks a connection that has come back before it lends that again.
      def pool_watcher(pool)
        @watchers[pool.class] ||= Forktree.before('return if File.exist?(Forktree::Pools::RESTING)', *CHORES.select { |name| pool.respond_to?(name) }).tap do |watcher|
          watcher.define_method(:checkin) do |adapter|
            names = %i[@raw_connection @connection] & adapter.instance_variables
            connection = names.first && adapter.instance_variable_get(names.first)
            if connection.is_a?(Watched)
              Pools.ask_about_locks(connection)
              Pools.note(connection, false)
            end
            super(adapter)
          end
        end
      end

      def redis_watcher(client)
        client.respond_to?(:ensure_connected, true) ? Reconnecting : Watched
      end
    end

    # A client drops the parent's connection before its first command in a clone. It may have been told not to try twice, as Rails' cache is.
    module Reconnecting
      private def ensure_connected(*)
        return super if @forktree_cloned
        return super.tap { Pools.note(self, false) } if File.exist?(WARMUP)

        @forktree_cloned = true
        respond_to?(:disconnect) ? disconnect : close
        super
      end
      ruby2_keywords :ensure_connected if respond_to?(:ruby2_keywords, true)
    end

    name_of = Module.instance_method(:name)
    awaited = {
      'PG::Connection' => %i[connect_start connection_watcher],
      'Mysql2::Client' => %i[new connection_watcher],
      'Redis::Client' => %i[new redis_watcher],
      'ActiveRecord::ConnectionAdapters::ConnectionPool' => %i[new pool_watcher]
    }
    TracePoint.new(:end) do |event|
      how = awaited.delete(name_of.bind(event.self).call)
      watch(event.self, *how) if how
    end.enable
  end
end
