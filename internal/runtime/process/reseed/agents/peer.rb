# Loaded by every Ruby process, in replicas and clones. Rack and Rails believe X-Forwarded-For from loopback and
# from private addresses. The node's address, jail.Peer, is neither, so they would take all clients for one.
peer = '169.254.7.1'
name_of = Module.instance_method(:name)
TracePoint.new(:end) do |event|
  defined = event.self
  case name_of.bind(defined).call
  when 'Rack::Request'
    trusts = defined.respond_to?(:ip_filter) && defined.ip_filter
    defined.ip_filter = ->(ip) { ip == peer || trusts.call(ip) } if trusts
  when 'ActionDispatch::RemoteIp'
    proxies = defined.const_defined?(:TRUSTED_PROXIES, false) && defined::TRUSTED_PROXIES
    proxies << IPAddr.new(peer) if proxies.is_a?(Array) && !proxies.frozen?
  end
end.enable
