# Loaded first by every Ruby process. It has the shared generator, and each Random, seed itself
# again at its first draw in a clone, unless the clone has seeded it itself.
require_relative 'peer'

module Forktree
  WARMUP = '/etc/forktree-warmup'.freeze

  class << self
    # Says whether a generator that is seeded now will be in the snapshot.
    def parent?
      main? && File.exist?(WARMUP)
    end

    # Yields if a generator from the snapshot is now in a clone, and returns whether that is still to come.
    def renew(inherited)
      return inherited if !inherited || !main? || File.exist?(WARMUP)

      yield
      false
    end

    attr_writer :shared

    def renew_shared
      @shared = renew(@shared) { Random.srand } if main? && @shared
    end

    def main?
      !defined?(Ractor) || Ractor.current == Ractor.main
    end

    # Returns a module whose methods run code, and then the ones that they hide.
    def before(code, *names)
      Module.new do
        names.each do |name|
          module_eval "def #{name}(*args) #{code}; super end", __FILE__, __LINE__
          ruby2_keywords name if respond_to?(:ruby2_keywords, true)
        end
      end
    end
  end

  self.shared = parent?
  seeding = 'Forktree.shared = Forktree.parent? if Forktree.main?'
  [Kernel, Random].each do |owner|
    owner.singleton_class.prepend before(seeding, :srand)
    owner.singleton_class.prepend before('Forktree.renew_shared', *%i[rand bytes random_number].select { |name| owner.respond_to?(name) })
  end
  Object.include before(seeding, :srand).tap { |m| m.send(:private, :srand) }
  Object.include before('Forktree.renew_shared', :rand).tap { |m| m.send(:private, :rand) }
  own = 'args.last[:random] = args.last[:random].send(:forktree_renewed) if args.last.is_a?(Hash) && args.last[:random].is_a?(Random)'
  Array.prepend before("Forktree.renew_shared; #{own}", :sample, :shuffle, :shuffle!)
  Random.prepend before('@forktree = Forktree.parent?', :initialize)
  Random.prepend before('own = forktree_renewed; return own.send(__method__, *args) unless own.equal?(self)', :rand, :bytes, :random_number, :seed)
  Random.prepend(Module.new do
    private def marshal_load(state)
      super.tap { @forktree = Forktree.parent? }
    end
  end)

  # For each frozen Random of the snapshot, the one that draws in its place.
  STAND_INS = {}.compare_by_identity
end

class Random
  # Returns the generator to draw from. A frozen one still draws, but takes no new state.
  private def forktree_renewed
    return self unless instance_variable_defined?(:@forktree) && @forktree

    if frozen?
      Forktree.renew(true) { return Forktree::STAND_INS[self] ||= Random.new }
    else
      @forktree = Forktree.renew(true) { Random.instance_method(:initialize).bind(self).call }
    end
    self
  end
end

# Puma would take the snapshot's age for its workers' silence, and kill them all. In a clone they first get their time to check in.
module Forktree::Puma
  private def timeout_workers
    return super if File.exist?(Forktree::WARMUP)

    now = Process.clock_gettime(Process::CLOCK_MONOTONIC)
    super if now - (@forktree_woke ||= now) >= @options[:worker_timeout]
  end
end

# A session gets another id in a clone, or MongoDB would take its writes for retries; see senders.go.
module Forktree::MongoSession
  def self.prepended(_)
    @note = %w[forktree renews mongodb].join("\0")
  end

  def session_id
    @forktree = defined?(@forktree) ? Forktree.renew(@forktree) { @session_id = nil } : Forktree.parent?
    super
  end
end

# An ObjectId has five bytes that its process drew once. A clone masks them, so its processes still differ from each other.
module Forktree::ObjectIds
  def next_object_id(*)
    id = super
    return id unless id.is_a?(String) && id.bytesize == 12
    return id if !defined?(@forktree) && File.exist?(Forktree::WARMUP)

    @forktree ||= Random.urandom(5).bytes
    id.dup.tap { |own| @forktree.each.with_index(4) { |mask, at| own.setbyte(at, own.getbyte(at) ^ mask) } }
  end
end

name_of = Module.instance_method(:name)
TracePoint.new(:end) do |event|
  defined = event.self
  case name_of.bind(defined).call
  when 'Puma::Cluster'
    defined.prepend Forktree::Puma
  when 'Mongo::Session::ServerSession'
    defined.prepend Forktree::MongoSession
  when 'BSON::ObjectId::Generator'
    defined.prepend Forktree::ObjectIds
  end
end.enable
